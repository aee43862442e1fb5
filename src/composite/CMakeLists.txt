dlvr_folder(composite USES picture LINKS hwy::hwy PkgConfig::deflate PkgConfig::zstd ZLIB::ZLIB TEST_USES verify)
