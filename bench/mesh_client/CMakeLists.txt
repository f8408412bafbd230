add_executable(mesh-client main.cc mesh_port.cc mesh_worker.cc)
target_link_libraries(mesh-client PRIVATE suvi_base nlohmann_json::nlohmann_json Threads::Threads)
