dlvr_folder(verify USES volume LINKS PNG::PNG)
