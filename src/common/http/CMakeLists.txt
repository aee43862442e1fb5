dlvr_folder(http USES base TEST_USES net LINKS Boost::headers OpenSSL::SSL Threads::Threads)
