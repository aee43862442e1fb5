dlvr_folder(load USES launch verify)
