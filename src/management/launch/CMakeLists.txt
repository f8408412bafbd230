suvi_add_module(launch suvi_topology suvi_client PkgConfig::xxhash)
