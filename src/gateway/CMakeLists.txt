suvi_add_module(gateway suvi_wire)
