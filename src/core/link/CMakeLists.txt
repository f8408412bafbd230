find_package(absl REQUIRED)
suvi_add_module(link suvi_runtime absl::btree absl::flat_hash_map absl::function_ref
  PkgConfig::gcrypt PkgConfig::sodium)
