if(BUILD_TESTING)
  enable_testing()
  find_package(GTest REQUIRED)
  find_package(rapidcheck REQUIRED)
  include(GoogleTest)
endif()

# Gives `target` an include root that holds only the current source directory, under its path from
# src/. A header of a module that the target does not depend on is therefore not found.
function(suvi_add_include_root target)
  file(RELATIVE_PATH module_path ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR})
  set(root ${PROJECT_BINARY_DIR}/roots/${target})
  get_filename_component(parent_directory ${root}/${module_path} DIRECTORY)
  file(MAKE_DIRECTORY ${parent_directory})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR} ${root}/${module_path} SYMBOLIC)
  target_include_directories(${target} PUBLIC ${root})
endfunction()

# Defines the static library suvi_<name> from the sources under the current directory, except
# main.cc, and the test program <name>_test from the same path under tests/unit. Further arguments
# are its dependencies.
function(suvi_add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(suvi_${name} STATIC ${sources})
  suvi_add_include_root(suvi_${name})
  target_link_libraries(suvi_${name} PUBLIC ${ARGN})

  file(RELATIVE_PATH module_path ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR})
  file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${module_path}/*.cc)
  if(BUILD_TESTING AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit)
    target_link_libraries(${name}_test PRIVATE suvi_${name} GTest::gmock_main rapidcheck)
    set_target_properties(${name}_test PROPERTIES
      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES LABELS ${name})
  endif()
endfunction()
