dlvr_folder(recovery USES access)
