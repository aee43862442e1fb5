dlvr_folder(schedule USES plan delivery TEST_USES verify LINKS Boost::headers spdlog::spdlog)
