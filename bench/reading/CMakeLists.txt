add_executable(reading_bench main.cpp)
target_link_libraries(reading_bench PRIVATE dlvr_holder CLI11::CLI11)
