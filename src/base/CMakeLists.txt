find_package(absl REQUIRED)
suvi_add_module(base fmt::fmt absl::strings)
math(EXPR version_number
  "(${PROJECT_VERSION_MAJOR} * 1000 + ${PROJECT_VERSION_MINOR}) * 1000 + ${PROJECT_VERSION_PATCH}")
set_source_files_properties(version.cc PROPERTIES
  COMPILE_DEFINITIONS SUVI_VERSION_NUMBER=${version_number})
