#include "schedule/outlet.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Of the grace, this much is kept for what cannot be measured: stalls here, on the way and at the client. It covers
// the usual lag of the loop too.
constexpr Duration kSafety = 125ms;
// A PNG needs several turns of the loop, but only one of them is likely to be as long as the worst.
constexpr double kUsualLagSeconds = 0.01, kLagsOnTheWay = 5;

constexpr double kPngBytesPerPixel = 1.5;

// The next PNG leaves this long before the link is clear, so that it never stands idle.
constexpr Duration kOverlap = 15ms;

// A longer gap between ticks means that this gateway itself stood still.
constexpr Duration kStall = 250ms;

// Gaps are weighted by their length, as a request meets them. One stall alone does not reach the limit.
constexpr double kGapMemorySeconds = 0.5, kLongestUsualGapSeconds = 0.04;

constexpr double kLagMemorySeconds = 2, kComposeMemorySeconds = 9;

double megapixels(const View& view) { return std::max(view.width * view.height / 1e6, 0.25); }

}  // namespace

size_t Outlet::png_bytes(const View& view) { return kPngBytesPerPixel * view.width * view.height; }

void Outlet::release(const Ticket& ticket) {
  slots_.erase(ticket);
  waiting_.erase(ticket);
}

// When its PNG has to be ready to leave.
Time Outlet::latest_start(const Ticket& ticket, const Slot& slot) const {
  Time taken_from = Time::max();
  for (const auto& [other, others] : std::views::reverse(slots_)) {
    if (other > ticket) taken_from = std::min(taken_from, other.due) - on_link(others.bytes);
  }
  const Time leaves = std::min(std::min(taken_from, ticket.due) - on_link(slot.bytes), ticket.due - slot.client_time);
  const double lag_s = std::max({kLagsOnTheWay * (usual_gap_s_ - kUsualLagSeconds), lag_s_ - kUsualLagSeconds, 0.0});
  return leaves - kSafety - from_seconds(lag_s);
}

Time Outlet::latest_finish(const Ticket& ticket, const View& view, Duration client_time) const {
  return latest_start(ticket, {png_bytes(view), client_time}) -
         from_seconds(compose_s_per_megapixel_ * megapixels(view));
}

Duration Outlet::time_to_clear(const Ticket& ticket, Time now) const {
  double bytes = 0;
  for (const auto& [other, slot] : slots_) bytes += other < ticket ? slot.bytes : 0;
  return std::max(sent_by_, now) - now + on_link(bytes);
}

Duration Outlet::backlog(Time now) const {
  double bytes = 0;
  for (const auto& [ticket, png] : waiting_) bytes += png.bytes.size();
  return std::max(sent_by_, now) - now + on_link(bytes);
}

void Outlet::put(const Ticket& ticket, Png png) {
  const auto found = waiting_.find(ticket);
  if (found == waiting_.end() || png.final) waiting_[ticket] = std::move(png);
}

bool Outlet::must_give_way(const Ticket& ticket, const Png& png, Time now) const {
  const Time sent_by = std::max(sent_by_, now) + on_link(png.bytes.size());
  // A final picture frees its own slot, which leaves room for the later ones.
  const auto is_overrun = [&](const auto& entry) {
    const auto& [other, slot] = entry;
    return (!png.final || other < ticket) && sent_by > latest_start(other, slot) + kOverlap;
  };
  const bool is_its_turn = png.final && now + kOverlap >= latest_start(ticket, slots_.at(ticket));
  return !is_its_turn && std::ranges::any_of(slots_, is_overrun);
}

std::optional<Outlet::Png> Outlet::take(Time now) {
  if (sent_by_ > now + kOverlap) return std::nullopt;
  const auto next = std::ranges::find_if_not(
      waiting_, [&](const auto& entry) { return must_give_way(entry.first, entry.second, now); });
  if (next == waiting_.end()) return std::nullopt;
  Png png = std::move(waiting_.extract(next).mapped());
  sent_by_ = std::max(sent_by_, now) + on_link(png.bytes.size());
  return png;
}

void Outlet::note_tick(Duration gap, Time now) {
  ticked_ = now;
  if (gap > kStall) woke_ = now;
  const double gap_s = to_seconds(std::min(gap, kStall / 2));
  lag_s_ = std::max(lag_s_, gap_s);
  usual_gap_s_ += (gap_s - usual_gap_s_) * gap_s / kGapMemorySeconds;
}

bool Outlet::is_lagging() const { return usual_gap_s_ > kLongestUsualGapSeconds; }

void Outlet::note_composed(const View& view, Time begun, Time now) {
  if (begun < woke_ || now > ticked_ + kStall) return;
  const double sample = 1.3 * to_seconds(now - begun) / megapixels(view);
  compose_s_per_megapixel_ += (sample > compose_s_per_megapixel_ ? 0.5 : 0.02) * (sample - compose_s_per_megapixel_);
}

void Outlet::fade(Duration elapsed) {
  const auto kept = [&](double memory_s) { return std::exp(-to_seconds(elapsed) / memory_s); };
  lag_s_ *= kept(kLagMemorySeconds);
  usual_gap_s_ *= kept(kLagMemorySeconds);
  compose_s_per_megapixel_ -=
      (1 - kept(kComposeMemorySeconds)) * std::max(compose_s_per_megapixel_ - kUsualComposeSPerMegapixel, 0.0);
}

}  // namespace dlvr
