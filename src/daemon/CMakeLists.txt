find_package(absl REQUIRED)
suvi_add_module(daemon suvi_emulation absl::flat_hash_map nlohmann_json::nlohmann_json Threads::Threads)

add_executable(suvi-switch main.cc)
target_link_libraries(suvi-switch PRIVATE suvi_daemon)

# The packet path crosses these libraries, so the switch is optimized as a whole; see
# journal/switch-cost.md. Other programs link the ordinary code in the same objects.
if(CMAKE_BUILD_TYPE STREQUAL "Release" AND CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  foreach(module base wire custody runtime gateway link routing balance transport switch scheduler emulation)
    target_compile_options(suvi_${module} PRIVATE -O3 -flto -ffat-lto-objects -fno-plt)
  endforeach()
  target_compile_options(suvi_daemon PRIVATE -flto -ffat-lto-objects -fno-plt)
  # With the same code addresses, the switches on a core share its branch predictor's entries; see
  # journal/process-layout.md.
  target_link_options(suvi-switch PRIVATE -flto=auto -no-pie)
endif()
