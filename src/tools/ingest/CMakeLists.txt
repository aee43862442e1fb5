dlvr_folder(ingest USES client net packing source)
