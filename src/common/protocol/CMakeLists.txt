dlvr_folder(protocol USES tiles volume LINKS nlohmann_json::nlohmann_json protobuf::libprotobuf ZLIB::ZLIB OpenSSL::Crypto)

file(GLOB protos CONFIGURE_DEPENDS *.proto)
protobuf_generate(OUT_VAR messages PROTOS ${protos} IMPORT_DIRS ${CMAKE_CURRENT_SOURCE_DIR})
dlvr_generated_sources(protocol ${messages})
target_include_directories(dlvr_protocol SYSTEM PUBLIC ${CMAKE_BINARY_DIR}/src ${CMAKE_CURRENT_BINARY_DIR})
