add_executable(net_bench main.cpp)
target_link_libraries(net_bench PRIVATE dlvr_net)
