dlvr_folder(reduction USES protocol)
# A fused multiply and add rounds otherwise, and not every holder has one.
target_compile_options(dlvr_reduction PRIVATE -ffp-contract=off)
