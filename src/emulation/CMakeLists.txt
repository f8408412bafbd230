find_package(absl REQUIRED)
suvi_add_module(emulation suvi_switch suvi_scheduler absl::flat_hash_map)
