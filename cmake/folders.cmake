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
    add_test(NAME ${name} COMMAND ${name}_test)
  endif()
endfunction()
