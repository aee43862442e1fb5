dlvr_folder(source USES volume LINKS hwy::hwy fmt::fmt)

# Without fused multiply-adds, every processor generates the same bits, so machines can share the making of one volume.
set_source_files_properties(jet.cpp nova.cpp star.cpp web.cpp PROPERTIES COMPILE_OPTIONS -ffp-contract=off)
# Its loops are left to the compiler's vectoriser.
set_source_files_properties(tally.cpp PROPERTIES COMPILE_OPTIONS "$<$<CONFIG:Release>:-O3>;-fno-trapping-math")
