dlvr_folder(quorum USES node)
