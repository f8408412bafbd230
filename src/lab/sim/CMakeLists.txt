find_package(absl REQUIRED)
suvi_add_module(sim suvi_topology suvi_emulation suvi_workload suvi_check absl::strings
  Threads::Threads)
