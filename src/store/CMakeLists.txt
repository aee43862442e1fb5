dlvr_folder(store USES protocol LINKS spdlog::spdlog)
