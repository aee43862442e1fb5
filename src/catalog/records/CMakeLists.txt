dlvr_folder(records USES net score)
