dlvr_folder(reducing USES lending packing reduction store LINKS hwy::hwy)
# A fused multiply and add rounds otherwise, and not every holder has one. The kernels keep their sums in arrays of
# vectors, which rules out the targets whose vectors have no fixed size.
target_compile_options(dlvr_reducing PRIVATE -ffp-contract=off)
set_source_files_properties(block_reducer.cpp column_patch.cpp sightline_kernel.cpp evaluator.cpp tile_kernels.cpp
  PROPERTIES COMPILE_OPTIONS -O3
  COMPILE_DEFINITIONS "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128|HWY_RVV)")
set_property(SOURCE evaluator.cpp APPEND PROPERTY COMPILE_OPTIONS -fno-math-errno -fno-trapping-math)
