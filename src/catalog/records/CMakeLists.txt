dlvr_folder(records USES net score TEST_USES source)
