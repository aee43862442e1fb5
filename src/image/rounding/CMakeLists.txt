dlvr_folder(rounding USES volume)
