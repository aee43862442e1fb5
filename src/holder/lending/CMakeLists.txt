dlvr_folder(lending USES node queue render store tiles)
