add_executable(placement_bench main.cpp)
target_link_libraries(placement_bench PRIVATE dlvr_placement)

add_executable(plans_bench plans.cpp)
target_link_libraries(plans_bench PRIVATE dlvr_placement)

add_executable(days_bench days.cpp)
target_link_libraries(days_bench PRIVATE dlvr_days CLI11::CLI11)
