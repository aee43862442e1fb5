dlvr_folder(keeper USES placement)
