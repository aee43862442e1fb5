cmake_minimum_required(VERSION 3.25)
project(dlvr VERSION 0.7.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
# g++ 12 takes the frames of Asio's coroutines for mismatched allocations.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-mismatched-new-delete>)

include(CTest)
include(cmake/dependencies.cmake)
include(cmake/folders.cmake)

file(GLOB folders CONFIGURE_DEPENDS src/*/*/CMakeLists.txt bench/CMakeLists.txt tests/*/CMakeLists.txt)
foreach(list_file IN LISTS folders)
  cmake_path(GET list_file PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

include(cmake/package.cmake)
