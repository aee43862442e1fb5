dlvr_folder(member USES node records)
