suvi_add_module(routing suvi_link)
