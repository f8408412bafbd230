cmake_minimum_required(VERSION 3.25)
project(suvi VERSION 0.5.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers)
add_link_options(-Wl,--as-needed)

option(BUILD_TESTING "Build the unit tests" ON)

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(gcrypt REQUIRED IMPORTED_TARGET libgcrypt>=1.10)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)

include(cmake/targets.cmake)

# A module depends only on modules listed before it.
foreach(module
    base
    core/wire core/config core/custody core/runtime core/link core/routing core/balance
    core/transport core/gateway core/switch
    scheduler emulation
    daemon
    management/csv management/topology management/client management/query management/launch
    lab/workload lab/check lab/sim lab/campaign lab/run lab/report lab/graph
    cli cni)
  add_subdirectory(src/${module})
endforeach()
add_subdirectory(bench)
add_subdirectory(fuzz)

include(cmake/install.cmake)
