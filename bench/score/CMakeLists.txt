add_library(score_truth STATIC plans.cpp rounding.cpp truth.cpp views.cpp)
target_link_libraries(score_truth PUBLIC dlvr_composite dlvr_score dlvr_render dlvr_source Threads::Threads)

add_executable(score_bench main.cpp)
target_link_libraries(score_bench PRIVATE score_truth CLI11::CLI11)

add_executable(bits_bench bits_bench.cpp)
target_link_libraries(bits_bench PRIVATE score_truth CLI11::CLI11)

add_executable(trees_bench trees_bench.cpp)
target_link_libraries(trees_bench PRIVATE dlvr_placement dlvr_plan dlvr_source CLI11::CLI11)

if(BUILD_TESTING)
  add_executable(score_accuracy_test accuracy_test.cpp)
  set_target_properties(score_accuracy_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/tests)
  target_link_libraries(score_accuracy_test PRIVATE score_truth GTest::gmock_main)
  add_test(NAME score_accuracy COMMAND score_accuracy_test)
endif()
