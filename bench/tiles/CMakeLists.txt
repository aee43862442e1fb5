add_executable(tiles_bench main.cpp)
target_link_libraries(tiles_bench PRIVATE dlvr_bench dlvr_tiles CLI11::CLI11)
add_executable(cold_bricks_bench cold_bricks.cpp)
target_link_libraries(cold_bricks_bench PRIVATE dlvr_bench dlvr_drawing CLI11::CLI11)
