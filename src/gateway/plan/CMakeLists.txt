dlvr_folder(plan USES protocol score)
