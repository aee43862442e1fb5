dlvr_folder(cli
  USES
    api
    client
    frames
    drawing
    owner
    reducing
    formats
    ingest
    launch
    bench
    protocol
    sim
    member
  LINKS CLI11::CLI11 spdlog::spdlog)

add_executable(dlvr main.cpp)
target_link_libraries(dlvr PRIVATE "$<LINK_LIBRARY:WHOLE_ARCHIVE,dlvr_cli>")
target_compile_definitions(dlvr PRIVATE DLVR_VERSION="${PROJECT_VERSION}")
install(TARGETS dlvr)
