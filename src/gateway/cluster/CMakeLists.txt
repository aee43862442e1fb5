dlvr_folder(cluster USES placement)
