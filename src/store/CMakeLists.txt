dlvr_folder(store USES node)
