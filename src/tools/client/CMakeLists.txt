dlvr_folder(client USES http protocol LINKS CLI11::CLI11)
