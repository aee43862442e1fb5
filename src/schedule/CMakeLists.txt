dlvr_folder(schedule USES plan TEST_USES verify LINKS Boost::headers)
