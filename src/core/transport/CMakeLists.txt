find_package(absl REQUIRED)
suvi_add_module(transport suvi_runtime absl::flat_hash_map)
