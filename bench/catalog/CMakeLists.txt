add_executable(catalog_filler main.cpp)
target_link_libraries(catalog_filler PRIVATE dlvr_records dlvr_node dlvr_source CLI11::CLI11)
