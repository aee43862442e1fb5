dlvr_folder(queue USES protocol)
