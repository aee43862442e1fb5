add_executable(store_bench main.cpp)
target_link_libraries(store_bench PRIVATE dlvr_store CLI11::CLI11)

add_executable(cold_leaves_bench cold_leaves.cpp)
target_link_libraries(cold_leaves_bench PRIVATE dlvr_store)
