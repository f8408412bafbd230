suvi_add_module(runtime suvi_custody)
