suvi_add_module(custody suvi_config suvi_wire)
