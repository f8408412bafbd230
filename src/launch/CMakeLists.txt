suvi_add_module(launch
  suvi_config suvi_daemon suvi_emulation suvi_wire nlohmann_json::nlohmann_json PkgConfig::xxhash)
