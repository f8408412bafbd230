suvi_add_module(query suvi_topology)
