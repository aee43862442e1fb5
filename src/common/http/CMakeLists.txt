dlvr_folder(http USES base LINKS Boost::headers OpenSSL::SSL Threads::Threads)
