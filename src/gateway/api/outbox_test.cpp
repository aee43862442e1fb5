#include "gateway/api/outbox.h"

#include <gmock/gmock.h>

#include "common/protocol/frame_json.h"

namespace dlvr {
namespace {

std::vector<std::string> drained(Outbox& outbox) {
  std::vector<std::string> sent;
  while (const auto message = outbox.take()) {
    const Json notice = Json::parse(message->bytes, nullptr, false);
    sent.push_back(notice.is_object() ? notice.value("status", "") + " " + notice["seq"].dump() : message->bytes);
  }
  return sent;
}

TEST(Outbox, ANewerFrameDropsAWaitingPreview) {
  Outbox outbox;
  outbox.add_frame(1, false, "preview 1");
  outbox.add_superseded(1);
  outbox.add_frame(2, false, "preview 2");
  outbox.add_frame(2, true, "final 2");
  EXPECT_THAT(drained(outbox), testing::ElementsAre("superseded 1", "final 2"));
}

TEST(Outbox, AWaitingFinalFrameStillGetsAnEnding) {
  Outbox outbox;
  outbox.add_frame(1, true, "final 1");
  outbox.add_refusal(std::nullopt, refusal_json(NoTime(900)));
  outbox.add_frame(2, false, "preview 2");
  EXPECT_THAT(drained(outbox), testing::ElementsAre("superseded 1", "refused null", "preview 2"));
}

}  // namespace
}  // namespace dlvr
