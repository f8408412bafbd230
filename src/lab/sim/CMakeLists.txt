find_package(absl REQUIRED)
suvi_add_module(sim suvi_topology suvi_emulation suvi_workload suvi_check absl::strings
  Threads::Threads)
if(TARGET sim_test)
  target_link_libraries(sim_test PRIVATE suvi_query)
endif()
