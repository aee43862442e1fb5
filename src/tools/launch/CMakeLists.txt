dlvr_folder(launch USES node)
