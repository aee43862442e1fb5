dlvr_folder(days USES placement)
