dlvr_folder(holder USES composite node queue render store)
