dlvr_folder(sim USES bench placement queue schedule)
