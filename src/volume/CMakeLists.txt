dlvr_folder(volume USES picture)
