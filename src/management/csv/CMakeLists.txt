find_library(CSV_LIBRARY csv REQUIRED)
suvi_add_module(csv suvi_config ${CSV_LIBRARY})
