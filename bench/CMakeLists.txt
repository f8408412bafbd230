add_subdirectory(load_age)
add_subdirectory(mesh_client)
add_subdirectory(switch_cost)
