dlvr_folder(sharing USES composite schedule TEST_USES verify)
