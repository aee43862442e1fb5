dlvr_folder(store USES node packing tiles)

if(BUILD_TESTING)
  set_source_files_properties(store_versions_test.cpp PROPERTIES
    COMPILE_DEFINITIONS DLVR_TEST_DATA="${CMAKE_CURRENT_SOURCE_DIR}/testdata")
endif()
