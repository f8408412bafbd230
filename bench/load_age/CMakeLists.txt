add_executable(load-age main.cc)
target_link_libraries(load-age PRIVATE suvi_sim)
