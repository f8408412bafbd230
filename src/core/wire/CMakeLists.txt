suvi_add_module(wire suvi_base PkgConfig::xxhash)
