dlvr_folder(placement USES records node)
