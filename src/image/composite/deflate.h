// A DEFLATE encoder (RFC 1951) for filtered pixels, in which only Huffman codes and runs of zeros pay.
// libdeflate cannot leave a stream open for another thread's piece, and zlib is several times slower.
#pragma once

#include <cstdint>
#include <span>
#include <string>

namespace dlvr {

// Gives blocks that end on a whole byte, refer to nothing before them, and are not a stream's last.
std::string deflate_piece(std::span<const uint8_t> bytes);

}  // namespace dlvr
