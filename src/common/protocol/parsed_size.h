#pragma once

#include <google/protobuf/descriptor.h>

#include <cstddef>
#include <span>

namespace dlvr {

// Two bytes on the wire can be an empty message in a list, or an unknown field.
constexpr size_t kMostParsedPerByte = 48;

// Throws a too_large Fault if parsing could take more memory than `most_extra_bytes` and the bytes' own size. It takes
// none itself. Malformed bytes may pass.
void require_modest(const google::protobuf::Descriptor& type, std::span<const std::byte> bytes,
                    size_t most_extra_bytes);

}  // namespace dlvr
