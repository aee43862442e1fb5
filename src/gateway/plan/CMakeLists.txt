dlvr_folder(plan USES protocol score  spdlog::spdlog)
