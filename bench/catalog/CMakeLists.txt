add_executable(catalog_filler main.cpp)
target_link_libraries(catalog_filler PRIVATE dlvr_catalog dlvr_node CLI11::CLI11)
