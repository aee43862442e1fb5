add_library(kernel_workbench STATIC workbench.cpp)
target_link_libraries(kernel_workbench PUBLIC dlvr_render dlvr_source CLI11::CLI11 Threads::Threads)

add_executable(kernel_bench kernel_bench.cpp)
target_link_libraries(kernel_bench PRIVATE kernel_workbench)

add_executable(requests_bench requests_bench.cpp)
target_link_libraries(requests_bench PRIVATE kernel_workbench dlvr_drawing dlvr_score)

add_executable(threads_bench threads_bench.cpp)
target_link_libraries(threads_bench PRIVATE kernel_workbench)

# OSPRay is only a peer to time against. compare_with_ospray.py installs it and sets this.
set(OSPRAY_PREFIX "" CACHE PATH "Where OSPRay is installed, for ospray_bench")
if(OSPRAY_PREFIX)
  add_executable(ospray_bench EXCLUDE_FROM_ALL ospray_bench.cpp)
  target_compile_options(ospray_bench PRIVATE -idirafter ${OSPRAY_PREFIX}/include)
  target_link_libraries(ospray_bench PRIVATE kernel_workbench dlvr_protocol
    "-Wl,${OSPRAY_PREFIX}/lib/libospray.so,-rpath,${OSPRAY_PREFIX}/lib,--allow-shlib-undefined")
endif()
