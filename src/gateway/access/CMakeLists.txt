dlvr_folder(access USES cluster)
