dlvr_folder(base LINKS fmt::fmt PkgConfig::xxhash Threads::Threads)

if(CMAKE_CXX_FLAGS MATCHES "sanitize=thread")
  target_compile_definitions(dlvr_base PUBLIC DLVR_THREAD_SANITIZER)
endif()
