dlvr_folder(net USES protocol LINKS Boost::headers OpenSSL::SSL spdlog::spdlog)
