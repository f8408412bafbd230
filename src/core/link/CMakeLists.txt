find_package(absl REQUIRED)
suvi_add_module(link suvi_runtime absl::btree absl::flat_hash_map absl::function_ref
  PkgConfig::gcrypt PkgConfig::sodium)

# It exists only for x86-64. Without it, libgcrypt does the same work in over three times the CPU time.
find_library(IPSEC_MB_LIBRARY IPSec_MB)
if(IPSEC_MB_LIBRARY)
  set_property(SOURCE aes_gcm.cc PROPERTY COMPILE_DEFINITIONS SUVI_HAS_IPSEC_MB)
  target_link_libraries(suvi_link PUBLIC ${IPSEC_MB_LIBRARY})
endif()
