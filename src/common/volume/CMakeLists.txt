dlvr_folder(volume USES view)
