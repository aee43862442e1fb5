dlvr_folder(cluster USES packing placement)
