suvi_add_module(custody suvi_config suvi_wire)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  set_source_files_properties(custody_checksum_avx2.cc PROPERTIES COMPILE_OPTIONS -mavx2)
endif()
