# `scripts/build portable` links the ordinary program's objects a second time, into one file that loads no library.
# This folder supplies what Debian ships only as shared libraries.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(portable EXCLUDE_FROM_ALL ../cli/main.cpp ${sources})
set_target_properties(portable PROPERTIES OUTPUT_NAME dlvr RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/portable)
target_include_directories(portable PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(portable PRIVATE DLVR_VERSION="${PROJECT_VERSION}")
set_source_files_properties(header_libraries.cpp PROPERTIES COMPILE_OPTIONS "-fkeep-inline-functions;-ffunction-sections")
set_source_files_properties(xxhash_avx2.cpp PROPERTIES COMPILE_OPTIONS -mavx2)

# The folders are named by their files, since their targets would bring the shared libraries along.
file(GLOB folders LIST_DIRECTORIES true RELATIVE ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/src/*/*)
list(TRANSFORM folders REPLACE ".*/" "")
list(REMOVE_ITEM folders cli portable)
list(TRANSFORM folders REPLACE ".+" "$<TARGET_FILE:dlvr_\\0>")
target_link_libraries(portable PRIVATE
  -Wl,--whole-archive $<TARGET_FILE:dlvr_cli> -Wl,--no-whole-archive
  -Wl,--start-group ${folders} -Wl,--end-group
  -lprotobuf -lssl -lcrypto -lpng -lpugixml -ldeflate -lzstd -lxxhash -lz)
target_link_options(portable PRIVATE -static-pie -s -Wl,--gc-sections)
