dlvr_folder(reduce USES blocks reduction)
