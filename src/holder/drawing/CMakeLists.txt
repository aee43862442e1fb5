dlvr_folder(drawing USES blender composite lending node queue render store)
