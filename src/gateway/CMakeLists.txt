dlvr_folder(gateway USES composite node schedule)
