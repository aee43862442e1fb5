dlvr_folder(base LINKS fmt::fmt PkgConfig::xxhash Threads::Threads)
