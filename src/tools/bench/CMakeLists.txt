dlvr_folder(bench USES launch verify)
