suvi_add_module(workload suvi_base)
