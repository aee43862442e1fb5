dlvr_folder(formats USES source LINKS static_hdf5)
