dlvr_folder(formats USES source protocol)

# The program carries the Python package, so it needs no files beside it, and never meets another release's.
file(GLOB_RECURSE python_files CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/python/dlvr/*.py)
set(archive ${CMAKE_CURRENT_BINARY_DIR}/reader.zip)
add_custom_command(OUTPUT ${archive}
  COMMAND ${CMAKE_COMMAND} -DPACKAGE=${PROJECT_SOURCE_DIR}/python/dlvr -P ${CMAKE_CURRENT_SOURCE_DIR}/zip.cmake
  DEPENDS ${python_files} zip.cmake
  VERBATIM)
target_sources(dlvr_formats PRIVATE ${archive})
set_source_files_properties(reader_zip.cpp PROPERTIES
  OBJECT_DEPENDS ${archive} COMPILE_OPTIONS -Wa,-I${CMAKE_CURRENT_BINARY_DIR})
