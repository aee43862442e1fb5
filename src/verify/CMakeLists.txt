dlvr_folder(verify USES volume)
