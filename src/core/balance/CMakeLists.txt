suvi_add_module(balance suvi_routing)
