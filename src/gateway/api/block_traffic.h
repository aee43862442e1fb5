// What uploads and reads of blocks may take of a gateway: its memory, shared by user, and what frames leave of its
// link.
#pragma once

#include "common/node/node.h"
#include "gateway/api/fair_share.h"
#include "gateway/api/quotas.h"
#include "gateway/schedule/frames.h"

namespace dlvr {

class BlockTraffic {
 public:
  // One block, or box of blocks, on its way through the gateway. It holds room for its bytes.
  class Transfer {
   public:
    Transfer(BlockTraffic& traffic, std::string user, size_t bytes, FairShare::Share room);

    // Call these after each piece that has come from the client, or gone to it. They wait while frames need the link,
    // and throw a Fault if the client dawdles while another user waits for room.
    Async<> received(size_t bytes);
    Async<> sent(size_t bytes);

    // A holder's answer cannot be slowed once it has begun, so while frames need the link a read waits out its time
    // first. It does so in small steps, among which others pass. `still_wanted` may throw.
    Async<> wait_to_read(std::function<void()> still_wanted);
    // Hold the result while the bytes go to the holders, or come from them. An upload says how many are sent.
    Async<FairShare::Share> turn_with_holders(std::optional<size_t> sent_bytes = std::nullopt);

   private:
    Async<> moved(size_t bytes, Time go_on_at);

    BlockTraffic* traffic_;
    std::string user_;
    size_t bytes_;
    FairShare::Share room_;
    std::optional<Time> too_slow_at_;
    bool is_read_ = false;
  };

  BlockTraffic(Node& node, const FrameSource& frames);

  // Waits for room. Throws an over_limit Fault at the deadline.
  Async<Transfer> begin(std::string user, size_t bytes, Time deadline);

  // Hold the result while holders cut a box out of blocks of so many bytes. Throws likewise.
  Async<FairShare::Share> turn_to_cut(std::string user, size_t block_bytes, Time deadline);
  // Hold the result during a reduction. Null if the deadline passes first.
  Async<FairShare::Share> turn_to_reduce(std::string user, Time deadline) {
    return reducing_.take(std::move(user), 1, deadline);
  }

  // Hold the result while a frame is being made.
  [[nodiscard]] Tally make_way();
  // Keeps the outgoing link clear for a picture that is about to leave.
  void make_way_for_picture(size_t bytes);

 private:
  size_t most_with_holders() const;
  bool must_yield() const;
  double inward_bytes_per_s() const;
  // Each gives the time at which the bytes have been paid for.
  Time take_in(size_t bytes);
  Time send_out(size_t bytes);
  Async<> limit_output();

  Node& node_;
  const FrameSource& frames_;
  FairShare room_;
  FairShare to_holders_, from_holders_;  // These bound what is already on its way when a frame begins.
  FairShare cutting_;                    // Bounds what holders are asked to read from their disks.
  FairShare reducing_{[] { return kMaxReductions; }, [](size_t held, size_t) { return held <= kMaxUserReductions; }};
  size_t frames_under_way_ = 0;
  Time yield_until_, inward_paid_until_;
  bool limiting_ = false;
};

}  // namespace dlvr
