dlvr_folder(verify USES client source LINKS PNG::PNG)
