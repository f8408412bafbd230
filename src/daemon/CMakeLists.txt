find_package(absl REQUIRED)
pkg_check_modules(bpf REQUIRED IMPORTED_TARGET libbpf>=1.0)
suvi_add_module(daemon
  suvi_emulation absl::flat_hash_map nlohmann_json::nlohmann_json PkgConfig::bpf Threads::Threads)

add_library(switch_main OBJECT main.cc)
target_link_libraries(switch_main PRIVATE suvi_daemon)
add_library(static_fmt OBJECT EXCLUDE_FROM_ALL ${PROJECT_SOURCE_DIR}/cmake/static_fmt.cc)
add_executable(suvi-switch $<TARGET_OBJECTS:switch_main>)
if(NOT (CMAKE_BUILD_TYPE STREQUAL "Release" AND CMAKE_CXX_COMPILER_ID STREQUAL "GNU"))
  target_link_libraries(suvi-switch PRIVATE suvi_daemon)
  return()
endif()

# The libraries of the packet path.
set(modules
  base wire custody runtime gateway link routing balance transport switch scheduler emulation)
foreach(module ${modules})
  target_compile_options(suvi_${module} PRIVATE -O3 -fno-plt)
endforeach()
target_compile_options(suvi_daemon PRIVATE -fno-plt)

# It saves 4% of the reference swing's CPU time. The Debian package turns it off, so that it gets
# the system's security updates and contains no LGPL code.
option(SUVI_STATIC_SWITCH "Link suvi-switch statically" ON)
if(SUVI_STATIC_SWITCH)
  pkg_check_modules(switch REQUIRED absl_flat_hash_map absl_strings libbpf libgcrypt libsodium)
  if(IPSEC_MB_LIBRARY)
    list(APPEND switch_STATIC_LIBRARIES IPSec_MB)
  endif()
  # The modules' targets would add their shared libraries.
  list(APPEND modules config daemon)
  list(TRANSFORM modules REPLACE ".+" "$<TARGET_FILE:suvi_\\0>" OUTPUT_VARIABLE archives)
  list(JOIN archives "," archives)
  list(JOIN switch_STATIC_LIBRARIES "," libraries)
  target_sources(suvi-switch PRIVATE $<TARGET_OBJECTS:static_fmt>)
  # In this order, the code that runs for each batch lies within kHotCodeSize of code_address.cc.
  target_link_libraries(suvi-switch PRIVATE
    "$<LINK_GROUP:RESCAN,${archives}>" "$<LINK_GROUP:RESCAN,-l:libm.a,-l:libc.a,${libraries}>")
  # GNU ld warns about getpwnam, which libgpg-error calls only to expand "~" in a file name.
  target_link_options(suvi-switch PRIVATE -static-pie -Wl,--gc-sections)
  if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
    set_source_files_properties(code_address.cc PROPERTIES
      COMPILE_OPTIONS "-fno-builtin;-fno-stack-protector;-fno-lto")
    target_link_options(suvi-switch PRIVATE -Wl,--entry=StartAtCodeAddress)
  endif()
else()
  target_link_libraries(suvi-switch PRIVATE suvi_daemon)
endif()
