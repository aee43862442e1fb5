dlvr_folder(api USES http access recovery reduce repair look node schedule)

file(GLOB web_files CONFIGURE_DEPENDS
  ${PROJECT_SOURCE_DIR}/web/*.html ${PROJECT_SOURCE_DIR}/web/*.css ${PROJECT_SOURCE_DIR}/web/*.js
  ${PROJECT_SOURCE_DIR}/web/*.svg ${PROJECT_SOURCE_DIR}/docs/openapi.yaml)
add_custom_command(OUTPUT web_files.cpp
  COMMAND ${CMAKE_COMMAND} "-DFILES=${web_files}" -DOUTPUT=web_files.cpp -P ${CMAKE_CURRENT_SOURCE_DIR}/embed.cmake
  DEPENDS ${web_files} embed.cmake
  VERBATIM)
dlvr_generated_sources(api ${CMAKE_CURRENT_BINARY_DIR}/web_files.cpp)
