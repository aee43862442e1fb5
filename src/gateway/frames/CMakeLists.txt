dlvr_folder(frames USES composite node schedule sharing)
