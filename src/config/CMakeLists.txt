find_package(yaml-cpp REQUIRED)
find_library(CSV_LIBRARY csv REQUIRED)

suvi_add_module(config suvi_base nlohmann_json::nlohmann_json PkgConfig::sodium yaml-cpp
  ${CSV_LIBRARY})
