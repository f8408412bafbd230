suvi_add_module(launch suvi_topology suvi_client suvi_query PkgConfig::xxhash)
