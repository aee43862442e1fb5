#include "gateway/api/block_traffic.h"

#include "common/base/fault.h"
#include "common/net/bulk_gate.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// While frames are being made, blocks come in at this share of the link. Small ones go out up to three times as fast,
// since each is put on three holders. The ceiling keeps their encryption to a small part of the loop's time.
constexpr double kInwardShare = 0.15, kMostInwardBytesPerS = 40e6;
// A user's next request usually follows within this time.
constexpr Duration kAfterFrame = 500ms;
constexpr Duration kLookAgain = 50ms;
constexpr size_t kReadStepBytes = 64 << 10;
constexpr double kPictureMargin = 1.25;

// The copies that are on their way to and from holders would fill the link for at most this long, each way. A read,
// which cannot be slowed, counts three times.
constexpr double kSecondsWithHolders = 4;

}  // namespace

BlockTraffic::Transfer::Transfer(BlockTraffic& traffic, std::string user, size_t bytes, FairShare::Share room)
    : traffic_(&traffic), user_(std::move(user)), bytes_(bytes), room_(std::move(room)) {}

Async<> BlockTraffic::Transfer::received(size_t bytes) { return moved(bytes, traffic_->take_in(bytes)); }
Async<> BlockTraffic::Transfer::sent(size_t bytes) { return moved(bytes, traffic_->send_out(bytes)); }

Async<> BlockTraffic::Transfer::moved(size_t bytes, Time go_on_at) {
  const Time now = Clock::now();
  const Duration earned = from_seconds(static_cast<double>(bytes) / kSlowestBlockBytesPerS);
  too_slow_at_ = std::min(too_slow_at_.value_or(now + kSlowBlockPatience) + earned, now + kSlowBlockPatience);
  if (now > *too_slow_at_ && traffic_->room_.others_wait(user_)) {
    throw Fault(FaultKind::over_limit, "too_slow", "this block moves too slowly, and other users wait for its room");
  }
  if (go_on_at <= now) co_return;
  *too_slow_at_ += go_on_at - now;
  co_await sleep_for(go_on_at - now);
}

// Even the largest block leaves room for other users' small ones.
Async<FairShare::Share> BlockTraffic::Transfer::turn_with_holders(std::optional<size_t> sent_bytes) {
  FairShare& way = is_read_ ? traffic_->from_holders_ : traffic_->to_holders_;
  return way.take(user_, std::min(sent_bytes.value_or(kCopies * bytes_), traffic_->most_with_holders() / 4 * 3));
}

Async<> BlockTraffic::Transfer::wait_to_read(std::function<void()> still_wanted) {
  is_read_ = true;
  for (size_t paid = 0; paid < bytes_ && traffic_->must_yield(); paid += kReadStepBytes) {
    const Duration wait = traffic_->take_in(std::min(kReadStepBytes, bytes_ - paid)) - Clock::now();
    if (wait > 0s) co_await sleep_for(wait);
    still_wanted();
  }
}

BlockTraffic::BlockTraffic(Node& node, const FrameSource& frames)
    : node_(node),
      frames_(frames),
      room_([] { return kMaxBlockBytesHeld; }, [](size_t held, size_t left) { return held <= left; }),
      to_holders_([this] { return most_with_holders(); }, [](size_t, size_t) { return true; }),
      from_holders_([this] { return most_with_holders(); }, [](size_t, size_t) { return true; }),
      cutting_([] { return kMaxBlockBytesBeingCut; }, [](size_t held, size_t left) { return held <= left; }) {
  node.metrics().gauge("dlvr_block_bytes_held", "Of blocks that users are uploading or reading.",
                       [this] { return room_.held(); });
}

Async<BlockTraffic::Transfer> BlockTraffic::begin(std::string user, size_t bytes, Time deadline) {
  FairShare::Share room = co_await room_.take(user, bytes, deadline);
  if (!room) {
    throw Fault(FaultKind::over_limit, "too_many_blocks",
                "no room came free for this block: move fewer at once, or try another gateway");
  }
  co_return Transfer(*this, std::move(user), bytes, std::move(room));
}

Async<FairShare::Share> BlockTraffic::turn_to_cut(std::string user, size_t block_bytes, Time deadline) {
  FairShare::Share turn = co_await cutting_.take(std::move(user), block_bytes, deadline);
  if (!turn) throw Fault(FaultKind::over_limit, "too_many_blocks", "too many boxes are being read: read fewer at once");
  co_return turn;
}

size_t BlockTraffic::most_with_holders() const {
  return static_cast<size_t>(kSecondsWithHolders * frames_.link_bytes_per_s());
}

bool BlockTraffic::must_yield() const { return frames_under_way_ > 0 || Clock::now() < yield_until_; }

double BlockTraffic::inward_bytes_per_s() const {
  return std::min(kInwardShare * frames_.link_bytes_per_s(), kMostInwardBytesPerS);
}

Time BlockTraffic::take_in(size_t bytes) {
  if (!must_yield()) return inward_paid_until_ = {};
  const Duration cost = from_seconds(static_cast<double>(bytes) / inward_bytes_per_s());
  return inward_paid_until_ = std::max(inward_paid_until_, Clock::now() - kLookAgain) + cost;
}

Time BlockTraffic::send_out(size_t bytes) { return node_.endpoint().bulk_gate().charge(bytes, Clock::now()); }

Tally BlockTraffic::make_way() {
  yield_until_ = Clock::now() + kAfterFrame;
  if (!std::exchange(limiting_, true)) spawn(node_.loop(), limit_output());
  return Tally(frames_under_way_);
}

void BlockTraffic::make_way_for_picture(size_t bytes) {
  const Duration sending = from_seconds(kPictureMargin * static_cast<double>(bytes) / frames_.link_bytes_per_s());
  node_.endpoint().bulk_gate().hold_for(sending, Clock::now());
}

Async<> BlockTraffic::limit_output() {
  BulkGate& gate = node_.endpoint().bulk_gate();
  while (must_yield()) {
    if (frames_under_way_ > 0) yield_until_ = Clock::now() + kAfterFrame;
    gate.limit_to(kCopies * inward_bytes_per_s());
    co_await sleep_for(kLookAgain);
  }
  gate.limit_to(std::nullopt);
  limiting_ = false;
}

}  // namespace dlvr
