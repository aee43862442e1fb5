dlvr_folder(store USES node packing tiles)
