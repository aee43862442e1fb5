dlvr_folder(volume USES view LINKS Boost::headers)

# Its loops are left to the compiler's vectoriser.
set_source_files_properties(cut_levels.cpp PROPERTIES COMPILE_OPTIONS "$<$<CONFIG:Release>:-O3>;-fno-trapping-math")
