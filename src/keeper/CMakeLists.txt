dlvr_folder(keeper USES catalog node store)
