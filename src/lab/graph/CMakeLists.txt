find_package(absl REQUIRED)
suvi_add_module(graph suvi_topology absl::strings nlohmann_json::nlohmann_json)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS graph_page.html)
file(READ graph_page.html page)
file(CONFIGURE OUTPUT graph_page.inc CONTENT "R\"suvi_page(@page@)suvi_page\"" @ONLY)
target_include_directories(suvi_graph PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
