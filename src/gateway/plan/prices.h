// What frames pay for the resources that they share. Each resource has one price, which a controller moves until the
// resource's backlog is at its target.
#pragma once

#include <algorithm>
#include <array>

#include "common/protocol/work.h"
#include "gateway/plan/tuning.h"

namespace dlvr {

enum Resource { kHolders, kDisks, kGatewayLink, kGatewayLoop, kResources };

// Seconds of each resource. One second of kHolders or kDisks is a second of the whole fleet's.
using Seconds = std::array<double, kResources>;

// The prices as one pass meets them.
struct Tariff {
  Seconds price{}, room{};
  double free_s = 0;     // Of each resource.
  double steepness = 0;  // Per second of demand: a pass raises the price as it buys.
  double favour = 0;

  // What a picture with this mean squared error costs its user. It grows faster than the error, so that the resources
  // go to the frames that look worst.
  double harm(double error) const;
  // Its slope, given the harm of that error.
  double harm_per_error(double error, double harm) const { return (favour + 1) * harm / (std::max(error, 0.0) + 1); }
  // The harm that this demand does to other frames.
  double cost(const Seconds& demand) const;
  // What it would be if the pass did not raise the price.
  double least_cost(const Seconds& demand) const {
    const auto of = [&](Resource resource) { return price[resource] * std::max(demand[resource] - free_s, 0.0); };
    return of(kHolders) + of(kDisks) + of(kGatewayLink) + of(kGatewayLoop);
  }
  bool has_room_for(const Seconds& demand) const;
};

class Prices {
 public:
  // A frame that finds something waiting is not alone, and others are likely to come for a while. Otherwise prices only
  // fall.
  void note_arrival(const Seconds& backlog);
  // Holders keep their backlogs short by handing work back, so that counts too.
  void note_ordered(double seconds) { ordered_s_ += seconds; }
  void note_declined(double seconds, const Tuning& tuning);
  // Gateways that each followed their own measurements would drift apart, and the dearest would draw the worst frames.
  Market market() const { return {recent_frames_, {log_prices_[kHolders], log_prices_[kDisks]}}; }
  void note_market(const Market& of_holder) {
    if (of_holder.recent_frames > heard_.recent_frames) heard_ = of_holder;
  }
  void follow(const Seconds& backlog, Duration elapsed, const Tuning& tuning);

  // For a pass that has `time_s` seconds left of its frame's `all_s`.
  Tariff tariff(const Seconds& backlog, double time_s, double all_s, const Tuning& tuning) const;
  // Whether much of what was ordered has lately been handed back. With no new orders that ends within a few seconds.
  bool is_overrun() const { return declined_s_ > 0.1 * ordered_s_ + 0.005; }
  bool is_contended() const { return contended_s_ > 0; }
  const Seconds& log_prices() const { return log_prices_; }
  double log_price(Resource resource) const { return log_prices_[resource]; }

 private:
  void follow_market(const Market& all, Duration elapsed);

  Seconds log_prices_{};
  Market heard_;                                 // Since `follow`, from the holder that knew of most frames.
  double recent_frames_ = 0, usual_frames_ = 0;  // Its own, and those of all gateways that the prices allow for.
  double ordered_s_ = 0, declined_s_ = 0;        // Both fade.
  double contended_s_ = 0;                       // For so long yet.
};

}  // namespace dlvr
