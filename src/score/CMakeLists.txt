dlvr_folder(score USES volume)
