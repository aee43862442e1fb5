dlvr_folder(placement USES catalog store)
