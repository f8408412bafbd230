suvi_add_module(config suvi_wire)
