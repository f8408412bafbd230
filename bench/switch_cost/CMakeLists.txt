find_package(CLI11 REQUIRED)

# The launcher looks for suvi-switch beside the running program, so this one is built into bin/.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(switch-bench ${sources})
target_link_libraries(switch-bench PRIVATE suvi_launch suvi_daemon suvi_wire CLI11::CLI11)
add_dependencies(switch-bench suvi-switch)
