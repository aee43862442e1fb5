add_executable(gateway_bench main.cpp free_holders.cpp)
target_link_libraries(gateway_bench PRIVATE dlvr_frames dlvr_sim CLI11::CLI11)

add_executable(stand_in_fleet stand_in_fleet.cpp stand_in_holder.cpp)
target_link_libraries(stand_in_fleet PRIVATE dlvr_placement dlvr_reduction CLI11::CLI11)
