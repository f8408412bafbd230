suvi_add_module(daemon suvi_emulation nlohmann_json::nlohmann_json Threads::Threads)

add_executable(suvi-switch main.cc)
target_link_libraries(suvi-switch PRIVATE suvi_daemon suvi_config)
