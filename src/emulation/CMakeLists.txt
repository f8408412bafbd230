suvi_add_module(emulation suvi_base)
