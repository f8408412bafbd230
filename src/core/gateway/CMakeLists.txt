suvi_add_module(gateway suvi_config suvi_wire)
