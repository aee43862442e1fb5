add_executable(score_bench main.cpp plans.cpp truth.cpp views.cpp)
target_link_libraries(score_bench PRIVATE dlvr_score dlvr_render dlvr_source Boost::headers CLI11::CLI11 Threads::Threads)
