# NAME_fuzz.cpp defines LLVMFuzzerTestOneInput. Sample inputs, if it has any, are in seeds/NAME/. scripts/fuzz runs
# them all, in the `fuzz` preset. Other presets only compile them.

# The further arguments are the folders of src/ that it uses.
function(dlvr_fuzzer name)
  if(DLVR_FUZZ)
    add_executable(${name}_fuzz ${name}_fuzz.cpp)
    set_target_properties(${name}_fuzz PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/fuzzers)
    target_link_options(${name}_fuzz PRIVATE -fsanitize=fuzzer)
  else()
    add_library(${name}_fuzz OBJECT ${name}_fuzz.cpp)
  endif()
  list(TRANSFORM ARGN PREPEND dlvr_)
  target_link_libraries(${name}_fuzz PRIVATE ${ARGN})
endfunction()

dlvr_fuzzer(framing net)
dlvr_fuzzer(stripes composite)
dlvr_fuzzer(pack store)
dlvr_fuzzer(request look)
dlvr_fuzzer(order protocol)
dlvr_fuzzer(catalog member)
dlvr_fuzzer(storage store)
dlvr_fuzzer(files formats)
dlvr_fuzzer(http http)
dlvr_fuzzer(frame protocol)
dlvr_fuzzer(tiles tiles)
dlvr_fuzzer(loan lending)
dlvr_fuzzer(report protocol)
