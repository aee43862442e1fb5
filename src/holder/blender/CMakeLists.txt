dlvr_folder(blender USES bands node)
