if(BUILD_TESTING)
  enable_testing()
  find_package(GTest REQUIRED)
  find_package(rapidcheck REQUIRED)
  include(GoogleTest)
endif()

# Defines the static library suvi_<name> from the sources of the current directory, except main.cc,
# and the test program <name>_test from tests/unit/<name>. Further arguments are its dependencies.
function(suvi_add_module name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(suvi_${name} STATIC ${sources})
  target_include_directories(suvi_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(suvi_${name} PUBLIC ${ARGN})

  file(GLOB test_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/unit/${name}/*.cc)
  if(BUILD_TESTING AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests/unit)
    target_link_libraries(${name}_test PRIVATE suvi_${name} GTest::gmock_main rapidcheck)
    set_target_properties(${name}_test PROPERTIES
      RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST)
  endif()
endfunction()
