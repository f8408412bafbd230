cmake_minimum_required(VERSION 3.25)
project(suvi VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
add_link_options(-Wl,--as-needed -fno-lto)

option(BUILD_TESTING "Build the unit tests" ON)

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

include(cmake/targets.cmake)

# A directory depends only on directories listed before it.
foreach(directory
    src/base src/config src/wire src/runtime src/link src/routing src/balance src/transport src/gateway
    src/switch src/emulation src/daemon src/workload src/check src/sim src/campaign src/launch src/run
    src/report src/cli bench fuzz)
  add_subdirectory(${directory})
endforeach()

include(cmake/install.cmake)
