dlvr_folder(volume USES view LINKS Boost::headers)
