suvi_add_module(run suvi_check suvi_launch suvi_workload Threads::Threads)
