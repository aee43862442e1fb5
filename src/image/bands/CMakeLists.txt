dlvr_folder(bands USES composite net protocol)
