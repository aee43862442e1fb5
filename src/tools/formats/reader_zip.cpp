#include "tools/formats/python_reader.h"

asm(R"(
  .pushsection .rodata
  dlvr_reader_zip_begin: .incbin "reader.zip"
  dlvr_reader_zip_end:
  .popsection
)");

// NOLINTNEXTLINE(modernize-avoid-c-arrays, readability-identifier-naming): these are the labels above.
extern "C" const char dlvr_reader_zip_begin[], dlvr_reader_zip_end[];

std::string_view dlvr::reader_zip() { return {dlvr_reader_zip_begin, dlvr_reader_zip_end}; }
