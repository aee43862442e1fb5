dlvr_folder(plan USES protocol score LINKS spdlog::spdlog)
