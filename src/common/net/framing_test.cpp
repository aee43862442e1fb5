#include "common/net/framing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "common/base/fault.h"
#include "common/protocol/common.pb.h"

namespace dlvr {
namespace {

Packet numbered(uint32_t number, size_t attachment_bytes) {
  wire::TimestepKey message;
  message.set_timestep(number);
  Packet packet = Packet::of(PacketKind::call, number, message,
                             Attachment::of(std::string(attachment_bytes, static_cast<char>(number))));
  packet.tag = number;
  return packet;
}

struct Pipe {
  size_t move(size_t bytes, size_t cut_at = 0) {
    std::vector<std::byte> buffer(bytes);
    const auto filled = std::span(buffer).first(framer.fill(buffer));
    cut_at = std::min(cut_at, filled.size());
    deframer.feed(filled.first(cut_at));
    deframer.feed(filled.subspan(cut_at));
    return filled.size();
  }

  Framer framer;
  std::array<std::vector<Packet>, kLanes> arrived;
  Deframer deframer{
      {.begin = [](const PacketHeader&) {},
       .end = [this](Lane lane, Packet packet) { arrived[static_cast<size_t>(lane)].push_back(std::move(packet)); }}};
};

TEST(Framing, PacketsSurviveAnyCutsInTheOrderOfTheirLane) {
  std::mt19937 random(1);
  Pipe pipe;
  std::array<std::vector<Packet>, kLanes> sent;
  for (uint32_t number = 0; number < 2000; ++number) {
    const size_t lane = random() % kLanes;
    pipe.framer.push(static_cast<Lane>(lane),
                     sent[lane].emplace_back(numbered(number, random() % 3 * (random() % 200))));
    pipe.move(random() % 200, random() % 40);
  }
  while (pipe.move(1000) > 0) {
  }
  for (size_t lane = 0; lane < kLanes; ++lane) {
    EXPECT_EQ(pipe.framer.unsent_bytes(static_cast<Lane>(lane)), 0);
    EXPECT_TRUE(std::ranges::equal(pipe.arrived[lane], sent[lane], [](const Packet& a, const Packet& b) {
      return a.header.call == b.header.call && std::ranges::equal(a.body.bytes(), b.body.bytes()) &&
             std::ranges::equal(a.attachment.bytes(), b.attachment.bytes());
    }));
  }
}

TEST(Framing, APacketThatHasBegunIsNotDropped) {
  Pipe pipe;
  for (const uint32_t number : {1, 1, 2}) pipe.framer.push(Lane::control, numbered(number, 100));
  pipe.move(50);
  pipe.framer.drop_if([](const Packet& packet) { return packet.tag == 1; });
  pipe.move(1000);
  ASSERT_EQ(pipe.arrived[0].size(), 2);
  EXPECT_EQ(pipe.arrived[0][1].header.call, 2);
  EXPECT_EQ(pipe.framer.unsent_bytes(Lane::control), 0);
}

TEST(Framing, NonsenseIsAFault) {
  using Words = std::vector<uint32_t>;
  const Words no_lane = {uint32_t{kLanes} << 24};
  const Words no_kind = {20, 4, 0, 0, 0, 0};
  const Words too_large = {20, 0, 0, 0, 0xFFFFFFFF, 1};
  for (const Words& words : {no_lane, no_kind, too_large})
    EXPECT_THROW(Pipe().deframer.feed(std::as_bytes(std::span(words))), Fault);
}

}  // namespace
}  // namespace dlvr
