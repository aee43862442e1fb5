add_executable(store_bench main.cpp)
target_link_libraries(store_bench PRIVATE dlvr_store CLI11::CLI11)
