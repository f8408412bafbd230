find_package(CLI11 REQUIRED)
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

# Not a static library: the linker would drop the subcommands, which only register themselves.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(suvi ${sources})
suvi_add_include_root(suvi)
target_precompile_headers(suvi PRIVATE <CLI/CLI.hpp> <fmt/format.h> <nlohmann/json.hpp>)
target_link_libraries(suvi PRIVATE CLI11::CLI11 PkgConfig::httplib nlohmann_json::nlohmann_json)
target_link_libraries(suvi PRIVATE suvi_campaign suvi_graph suvi_report suvi_run)

pkg_check_modules(pcap REQUIRED IMPORTED_TARGET libpcap)
target_link_libraries(suvi PRIVATE PkgConfig::pcap)
