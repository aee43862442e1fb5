dlvr_folder(sim USES load placement queue schedule)
