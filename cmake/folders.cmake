add_custom_target(unit_tests)

# Makes the calling folder a library, `dlvr_NAME`, and its *_test.cpp files a test program.
#   USES       the other folders that it may include (with those that they use)
#   LINKS      outside libraries
#   TEST_USES  further folders that only its tests may include
function(dlvr_folder name)
  cmake_parse_arguments(arg "" "" "USES;LINKS;TEST_USES" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  file(GLOB tests CONFIGURE_DEPENDS *_test.cpp)
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cpp$")
  list(TRANSFORM arg_USES PREPEND dlvr_)
  list(TRANSFORM arg_TEST_USES PREPEND dlvr_)

  add_library(dlvr_${name} STATIC ${sources})
  target_include_directories(dlvr_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(dlvr_${name} PUBLIC ${arg_USES} ${arg_LINKS})

  if(BUILD_TESTING AND tests)
    add_executable(${name}_test ${tests})
    set_target_properties(${name}_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE dlvr_${name} ${arg_TEST_USES} GTest::gmock_main)
    add_dependencies(unit_tests ${name}_test)
    # Each program runs in four parts side by side, or all cores would wait for the longest.
    foreach(shard RANGE 3)
      add_test(NAME ${name}.${shard} COMMAND ${name}_test)
      set_tests_properties(${name}.${shard} PROPERTIES
        LABELS unit ENVIRONMENT "GTEST_TOTAL_SHARDS=4;GTEST_SHARD_INDEX=${shard}")
    endforeach()
  endif()
endfunction()

# Adds the outputs of a custom command to `dlvr_NAME`. They get a target of their own, `dlvr_NAME_sources`: as a step
# of the library, the command would wait until all that the library uses is linked, and so would every file after it.
function(dlvr_generated_sources name)
  add_custom_target(dlvr_${name}_sources DEPENDS ${ARGN})
  add_dependencies(dlvr_${name} dlvr_${name}_sources)
  target_sources(dlvr_${name} PRIVATE ${ARGN})
endfunction()
