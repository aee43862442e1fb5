dlvr_folder(schedule USES plan LINKS Boost::headers)
