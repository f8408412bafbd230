suvi_add_module(runtime suvi_config suvi_wire)
