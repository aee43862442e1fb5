dlvr_folder(launch USES member node)
