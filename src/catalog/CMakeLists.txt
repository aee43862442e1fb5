dlvr_folder(catalog USES net score)
