dlvr_folder(sim USES keeper load queue schedule)
