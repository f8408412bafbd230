suvi_add_module(sim suvi_config suvi_emulation suvi_workload suvi_check Threads::Threads)
