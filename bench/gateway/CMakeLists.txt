add_executable(gateway_bench main.cpp free_holders.cpp)
target_link_libraries(gateway_bench PRIVATE dlvr_frames dlvr_sim CLI11::CLI11)
