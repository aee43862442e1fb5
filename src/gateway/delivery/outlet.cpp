#include "gateway/delivery/outlet.h"

#include <algorithm>
#include <ranges>

namespace dlvr {
namespace {

// A PNG leaves beside others if it needs this long, and has so many times as long.
constexpr Duration kLongPng = std::chrono::milliseconds(500);
constexpr int kTimeToSpare = 8;

}  // namespace

void Outlet::set_rate(double bytes_per_s, Time now) {
  for (Time* end : {&sent_by_, &beside_until_}) {
    if (*end > now && bytes_per_s > bytes_per_s_)
      *end = now + from_seconds(to_seconds(*end - now) * bytes_per_s_ / bytes_per_s);
  }
  if (bytes_per_s != bytes_per_s_ || is_halved_ != (now < beside_until_)) places_.clear();
  bytes_per_s_ = bytes_per_s;
  is_halved_ = now < beside_until_;
}

bool Outlet::leaves_beside(const Ticket& ticket, size_t bytes, Time now) const {
  const Duration alone = from_seconds(bytes / bytes_per_s_);
  return alone > kLongPng && now + kTimeToSpare * alone < ticket.due;
}

Time Outlet::note_sent(const Ticket& ticket, size_t bytes, Time now) {
  const Duration alone = from_seconds(bytes / bytes_per_s_);
  if (now >= beside_until_ && leaves_beside(ticket, bytes, now)) {
    is_halved_ = true;
    places_.clear();
    return beside_until_ = now + alone;
  }
  if (now < beside_until_) beside_until_ += alone;
  sent_by_ = std::max(sent_by_, now) + time_for(bytes);
  is_tight_ = sent_by_ + 2 * kOverlap > ticket.due;
  return sent_by_;
}

const std::vector<Outlet::Place>& Outlet::places() const {
  if (places_.size() == slots_.size()) return places_;
  places_.resize(slots_.size());
  Time taken_from = Time::max();
  for (auto place = places_.rbegin(); const auto& [ticket, slot] : std::views::reverse(slots_)) {
    const Time start = latest_start(ticket, slot, taken_from);
    taken_from = std::min(taken_from, ticket.due) - time_for(slot.bytes);
    *place++ = {ticket, taken_from, start, static_cast<double>(slot.bytes)};
  }
  for (size_t n = 1; n < places_.size(); ++n) {
    places_[n].first_start = std::min(places_[n].first_start, places_[n - 1].first_start);
    places_[n].bytes_so_far += places_[n - 1].bytes_so_far;
  }
  return places_;
}

const Outlet::Place* Outlet::place_before(const Ticket& ticket) const {
  const auto own = std::ranges::lower_bound(places(), ticket, {}, &Place::ticket);
  return own == places_.begin() ? nullptr : &*std::prev(own);
}

Time Outlet::latest_start(const Ticket& ticket, const Slot& slot) const {
  const auto next = std::ranges::upper_bound(places(), ticket, {}, &Place::ticket);
  return latest_start(ticket, slot, next == places_.end() ? Time::max() : next->taken_from);
}

Time Outlet::latest_start(const Ticket& ticket, const Slot& slot, Time taken_from) const {
  return std::min(std::min(taken_from, ticket.due) - time_for(slot.bytes), ticket.due - slot.client_time);
}

Duration Outlet::pushed(const Ticket& ticket) const {
  const Slot& slot = slots_.at(ticket);
  return ticket.due - std::max(time_for(slot.bytes), slot.client_time) - latest_start(ticket, slot);
}

Time Outlet::earliest_start(const Ticket& ticket, Time now) const {
  const Place* before = place_before(ticket);
  return std::max(sent_by_, now) + time_for(before ? before->bytes_so_far : 0);
}

bool Outlet::may_leave(const Ticket& ticket, const Slot& png, bool is_last, Duration margin, Time now) const {
  if (sent_by_ > now + (is_tight_ && !is_last ? Duration() : kOverlap)) return false;
  if (is_last && now + kOverlap + margin >= latest_start(ticket, png)) return true;
  if (now < beside_until_ && leaves_beside(ticket, png.bytes, now)) return false;
  const Time sent_by = std::max(sent_by_, now) + time_for(png.bytes);
  // A frame's last picture frees its own slot, which leaves room for the later ones.
  const Place* last = place_before(is_last ? ticket : Ticket{Time::max()});
  return !last || sent_by + margin <= last->first_start + kOverlap;
}

}  // namespace dlvr
