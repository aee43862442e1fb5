add_executable(tiles_bench main.cpp)
target_link_libraries(tiles_bench PRIVATE dlvr_bench dlvr_tiles CLI11::CLI11)
