find_package(yaml-cpp REQUIRED)
suvi_add_module(topology suvi_csv suvi_daemon PkgConfig::sodium yaml-cpp)
