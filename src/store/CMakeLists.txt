dlvr_folder(store USES protocol)
