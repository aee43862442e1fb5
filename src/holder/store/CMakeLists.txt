dlvr_folder(store USES node tiles score)
