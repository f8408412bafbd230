suvi_add_module(campaign suvi_sim)
