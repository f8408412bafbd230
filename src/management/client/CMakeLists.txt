suvi_add_module(client suvi_daemon)
