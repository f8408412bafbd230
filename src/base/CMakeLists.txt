suvi_add_module(base fmt::fmt)
