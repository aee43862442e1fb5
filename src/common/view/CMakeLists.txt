dlvr_folder(view USES base)
