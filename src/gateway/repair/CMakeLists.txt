dlvr_folder(repair USES blocks)
