suvi_add_module(cni suvi_launch)
add_executable(suvi-cni main.cc)
target_link_libraries(suvi-cni PRIVATE suvi_cni)
# `cmake --install` then finds it after a build of the targets suvi and suvi-switch.
add_dependencies(suvi suvi-cni)
