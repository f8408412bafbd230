suvi_add_module(daemon suvi_emulation nlohmann_json::nlohmann_json Threads::Threads)

if(EXISTS ${PROJECT_SOURCE_DIR}/src/emulation/emulated_switch.cc)
  add_executable(suvi-switch main.cc)
  target_link_libraries(suvi-switch PRIVATE suvi_daemon suvi_config)
endif()
