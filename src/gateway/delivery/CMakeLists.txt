dlvr_folder(delivery USES protocol score)
