dlvr_folder(score USES volume rounding LINKS Boost::headers)

# Ranking is on every frame's path, and its short loops over bands and corners need unrolling.
target_compile_options(dlvr_score PRIVATE $<$<CONFIG:Release>:-O3> -fno-math-errno -fno-trapping-math)
