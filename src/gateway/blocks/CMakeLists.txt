dlvr_folder(blocks USES access cluster packing recovery)
