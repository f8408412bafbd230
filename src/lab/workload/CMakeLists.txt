find_package(absl REQUIRED)
suvi_add_module(workload suvi_topology absl::flat_hash_map absl::flat_hash_set absl::strings)
