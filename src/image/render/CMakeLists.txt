dlvr_folder(render USES volume rounding tiles LINKS hwy::hwy TEST_USES verify source)
# The kernel keeps whole packets in fixed arrays, which rules out the targets whose vectors have no fixed size.
target_compile_definitions(dlvr_render PUBLIC
  "HWY_DISABLED_TARGETS=(HWY_SSSE3|HWY_SVE|HWY_SVE2|HWY_SVE_256|HWY_SVE2_128|HWY_RVV)")
# Its loops over the axes must be unrolled, or their vectors go through memory.
set_source_files_properties(surface_marcher.cpp PROPERTIES COMPILE_OPTIONS -O3)
if(CMAKE_CXX_FLAGS MATCHES "address,undefined")
  # Idle lanes hold NaN, and their offsets are clamped after the conversion. Highway emulates that with a plain cast.
  target_compile_options(dlvr_render PRIVATE -fno-sanitize=float-cast-overflow)
  # With every check, the kernel's many variants take over six minutes to compile. Reads and writes are still checked.
  set_source_files_properties(march.cpp PROPERTIES COMPILE_OPTIONS
    "-O1;-fno-sanitize-address-use-after-scope;-fno-sanitize=null,alignment,object-size,pointer-overflow")
endif()
