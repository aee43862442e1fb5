dlvr_folder(frames USES blending composite node schedule)
