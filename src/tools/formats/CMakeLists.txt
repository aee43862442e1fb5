dlvr_folder(formats USES source protocol LINKS static_hdf5)
