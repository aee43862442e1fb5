dlvr_folder(packing USES protocol score)
