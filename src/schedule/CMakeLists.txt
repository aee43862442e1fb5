dlvr_folder(schedule USES plan)
