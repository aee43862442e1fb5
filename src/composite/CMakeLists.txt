dlvr_folder(composite USES picture LINKS hwy::hwy PkgConfig::deflate ZLIB::ZLIB TEST_USES render verify)
