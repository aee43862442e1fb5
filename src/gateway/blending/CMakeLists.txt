dlvr_folder(blending USES bands node schedule)
