suvi_add_module(link suvi_runtime PkgConfig::gcrypt PkgConfig::sodium)
