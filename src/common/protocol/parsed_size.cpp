#include "common/protocol/parsed_size.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "common/base/fault.h"

namespace dlvr {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::io::CodedInputStream;
using Wire = google::protobuf::internal::WireFormatLite;

constexpr size_t kBytesPerPart = 2 * kMostParsedPerByte, kBytesPerNumber = 16;
constexpr size_t kPackedPerByte = 8;

bool is_packed_varints(const FieldDescriptor& field) {
  return field.is_packable() &&
         Wire::WireTypeForFieldType(static_cast<Wire::FieldType>(field.type())) == Wire::WIRETYPE_VARINT;
}

// False if it is malformed, or takes more than is `left`.
bool spend(const Descriptor& type, CodedInputStream& in, size_t& left) {
  const auto take = [&](size_t bytes) { return bytes <= std::exchange(left, left - std::min(bytes, left)); };
  while (const uint32_t tag = in.ReadTag()) {
    if (Wire::GetTagWireType(tag) == Wire::WIRETYPE_START_GROUP) return false;  // No message of ours has any.
    if (Wire::GetTagWireType(tag) != Wire::WIRETYPE_LENGTH_DELIMITED) {
      if (!take(kBytesPerNumber) || !Wire::SkipField(&in, tag)) return false;
      continue;
    }
    int size = 0;
    if (!in.ReadVarintSizeAsInt(&size) || size > in.BytesUntilLimit() || !take(kBytesPerPart)) return false;
    const FieldDescriptor* field = type.FindFieldByNumber(Wire::GetTagFieldNumber(tag));
    if (field != nullptr && field->message_type() != nullptr) {
      const auto [limit, depth_left] = in.IncrementRecursionDepthAndPushLimit(size);
      if (depth_left < 0 || !spend(*field->message_type(), in, left)) return false;
      if (!in.DecrementRecursionDepthAndPopLimit(limit)) return false;
    } else if ((field != nullptr && is_packed_varints(*field) && !take(kPackedPerByte * size)) || !in.Skip(size)) {
      return false;
    }
  }
  return true;
}

}  // namespace

void require_modest(const Descriptor& type, std::span<const std::byte> bytes, size_t most_extra_bytes) {
  if (bytes.size() <= most_extra_bytes / kMostParsedPerByte) return;
  CodedInputStream in(reinterpret_cast<const uint8_t*>(bytes.data()), static_cast<int>(bytes.size()));
  if (spend(type, in, most_extra_bytes)) return;
  throw Fault(FaultKind::too_large, "message_too_large", type.name() + " is malformed, or has too many parts");
}

}  // namespace dlvr
