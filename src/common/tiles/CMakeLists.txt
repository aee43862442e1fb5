dlvr_folder(tiles USES volume LINKS hwy::hwy TEST_USES verify source)

# The encoder's loops are left to the compiler's vectoriser. The decoder keeps rows in arrays of vectors, which rules
# out the targets whose vectors have no fixed size.
set_source_files_properties(tile_encoder.cpp tile_decoder.cpp PROPERTIES COMPILE_OPTIONS -O3
  COMPILE_DEFINITIONS "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128|HWY_RVV)")
