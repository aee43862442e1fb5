dlvr_folder(owner USES node)
