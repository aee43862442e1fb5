#include "common/protocol/parsed_size.h"

#include <gtest/gtest.h>

#include "common/base/fault.h"
#include "common/protocol/storage.pb.h"

namespace dlvr {
namespace {

void check(const google::protobuf::Message& message) {
  const std::string bytes = message.SerializeAsString();
  require_modest(*message.GetDescriptor(), std::as_bytes(std::span(bytes)), 1 << 20);
}

TEST(ParsedSize, LongBytesAndFixedNumbersDoNotSwell) {
  wire::ReadBlocks read;
  read.set_grant(std::string(2 << 20, 'g'));
  read.mutable_blocks()->mutable_fingerprints()->Resize(1 << 20, 1);
  EXPECT_NO_THROW(check(read));
}

TEST(ParsedSize, ManyEmptyPartsOrSmallNumbersAreRefusedAtAnyDepth) {
  wire::FetchBlocks fetch;
  wire::SourcedBlocks& wanted = *fetch.add_wanted();
  for (int n = 0; n < 20'000; ++n) wanted.add_sources();
  EXPECT_THROW(check(fetch), Fault);
  wanted.clear_sources();
  wanted.mutable_blocks()->mutable_blocks()->Resize(200'000, 1);
  EXPECT_THROW(check(fetch), Fault);
}

TEST(ParsedSize, APartCannotReachPastItsParent) {
  // Beyond the parent's end, what looks like one long grant would be parsed as the part's own fields.
  const std::string bytes = std::string("\x12\x04\x0a\xff\xff\x03\x1a\x80\x80\x04") + std::string(1 << 16, 'g');
  EXPECT_THROW(require_modest(*wire::FetchBlocks::descriptor(), std::as_bytes(std::span(bytes)), 1 << 20), Fault);
}

}  // namespace
}  // namespace dlvr
