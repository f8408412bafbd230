find_package(yaml-cpp REQUIRED)
suvi_add_module(topology suvi_csv suvi_emulation nlohmann_json::nlohmann_json PkgConfig::sodium yaml-cpp)
