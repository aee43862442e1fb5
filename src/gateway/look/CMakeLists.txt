dlvr_folder(look USES protocol LINKS pugixml::pugixml)
