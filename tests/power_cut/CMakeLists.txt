add_library(remember_syncs MODULE remember_syncs.cpp)
set_target_properties(remember_syncs PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
target_compile_options(remember_syncs PRIVATE -fno-sanitize=all)
target_link_options(remember_syncs PRIVATE -fno-sanitize=all)
