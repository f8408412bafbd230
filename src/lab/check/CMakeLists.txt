find_package(absl REQUIRED)
suvi_add_module(check suvi_topology suvi_emulation suvi_workload absl::flat_hash_map
  nlohmann_json::nlohmann_json PkgConfig::xxhash)
