dlvr_folder(picture USES base)
