dlvr_folder(composite USES volume LINKS hwy::hwy PkgConfig::deflate ZLIB::ZLIB TEST_USES render verify)

# Their loops over pixels are left to the compiler's vectoriser.
set_source_files_properties(compose.cpp ray_image.cpp PROPERTIES COMPILE_OPTIONS -O3)

# A square root is then one instruction.
set_source_files_properties(codec.cpp PROPERTIES COMPILE_OPTIONS -fno-math-errno)

# Optimising its unrolled loops with the fuzzer's checks in them takes many minutes.
if(DLVR_FUZZ)
  set_property(SOURCE codec.cpp APPEND PROPERTY COMPILE_OPTIONS -O0)
endif()
