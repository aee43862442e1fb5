dlvr_folder(look USES protocol)
