dlvr_folder(drawing USES composite lending node queue render store)
