dlvr_folder(ingest USES client net score source store)
