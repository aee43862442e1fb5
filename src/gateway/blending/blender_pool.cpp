#include "gateway/blending/blender_pool.h"

#include <algorithm>

#include "common/base/secret.h"
#include "image/bands/screen_band.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// On a wider link, a frame's partial images take no longer to come in than sealing them elsewhere would.
constexpr double kNarrowBytesPerS = 35e6;
// The link must seem narrow for a few reviews before the pool is made, and wide for many before it is given up.
constexpr Duration kReviewPeriod = 1s;
constexpr int kNarrowReviews = 3, kWideReviews = 300;

// To take in, unpack, blend and encode a byte of partial images.
constexpr double kEffortPerByte = 4;

// Of the bytes that a blender has booked, about this share will be in a new frame's way.
constexpr double kOverlapShare = 0.3;

// Each holder keeps a connection to each, so their number has a bound.
constexpr size_t kHoldersPerBlender = 15, kFewestBlenders = 4, kMostBlenders = 40;
// A member stays until it is this much slower than a holder outside the pool.
constexpr double kKeptShare = 0.6;
constexpr double kConnectedShare = 0.9;

double rate_at(double speed, const FleetMember& holder) {
  const bool is_up = holder.liveness == Liveness::live && holder.connection;
  return is_up ? std::min<double>(speed / kEffortPerByte, holder.load.link_bytes_per_s()) : 0;
}

}  // namespace

BlenderPool::BlenderPool(Node& node, const FleetModel& model) : node_(node), model_(model) {
  node.router().on<wire::BlenderStatus>(Role::holder, [this](const Incoming<wire::BlenderStatus>& in) {
    const FleetMember* holder = node_.fleet().find(*in.from);
    const auto member = holder ? members_.find(holder->id) : members_.end();
    if (member != members_.end()) member->second = {in.message.peers(), in.message.booked_bytes()};
  });
  node.fleet().on_connect([this](const FleetMember& holder) {
    if (!members_.empty()) holder.connection->send(announced_);
  });
  node.fleet().on_disconnect([this](const FleetMember& holder) {
    if (members_.contains(holder.id)) members_[holder.id] = {};
  });
  node.metrics().gauge("dlvr_blenders_ready", "Holders that can blend for this gateway.",
                       [this] { return ready_count(); });
  spawn(node.loop(), keep_reviewing());
}

bool BlenderPool::is_ready(const Member& member) const {
  return member.peers > 0 && member.peers + 1 >= kConnectedShare * live_holders_;
}

size_t BlenderPool::ready_count() const {
  return std::ranges::count_if(members_, [this](const auto& entry) { return is_ready(entry.second); });
}

double BlenderPool::bytes_per_s(HolderId blender) const {
  const FleetMember& holder = *node_.fleet().find(blender);
  return holder.load.speed() < holder.load.usual_speed() / 2 ? 0 : rate_at(holder.load.speed(), holder);
}

std::vector<HolderId> BlenderPool::choose(double bytes) const {
  struct Candidate {
    HolderId id;
    double rate, booked_bytes;
  };
  std::vector<Candidate> ready;
  for (const auto& [id, member] : members_) {
    // Gateways see the same reports, and should not all choose alike.
    const double rate = bytes_per_s(id) * (1 + model_.tuning.jitter * (random_id() % 1000) / 1000);
    if (is_ready(member) && rate > 0) ready.push_back({id, rate, kOverlapShare * member.booked_bytes});
  }
  std::vector<HolderId> chosen;
  double soonest_s = HUGE_VAL;
  // Bands are of one size, so the slowest owner sets the time.
  for (size_t count = 1;
       count <= std::min<size_t>({ready.size(), kMostBands, static_cast<size_t>(model_.tuning.blenders)}); ++count) {
    const auto seconds = [&](const Candidate& one) { return (one.booked_bytes + bytes / count) / one.rate; };
    std::ranges::sort(ready, {}, seconds);
    if (seconds(ready[count - 1]) >= soonest_s) continue;
    soonest_s = seconds(ready[count - 1]);
    chosen.resize(count);
    std::ranges::transform(ready.begin(), ready.begin() + count, chosen.begin(), &Candidate::id);
  }
  return chosen;
}

Async<> BlenderPool::keep_reviewing() {
  for (int narrow = 0, wide = 0;;) {
    co_await sleep_for(kReviewPeriod);
    const bool is_narrow = model_.tuning.blenders > 0 && model_.link.bytes_per_s() < kNarrowBytesPerS;
    narrow = is_narrow ? narrow + 1 : 0;
    wide = is_narrow ? 0 : wide + 1;
    if (narrow >= kNarrowReviews) review();
    if (wide == kWideReviews) members_.clear();

    wire::Blenders list;
    for (const auto& [id, member] : members_) {
      list.add_names(node_.fleet().find(id)->name);
      list.add_addresses(node_.fleet().find(id)->address);
    }
    if (std::ranges::equal(list.addresses(), announced_.addresses())) continue;
    announced_ = std::move(list);
    for (const FleetMember* holder : node_.fleet().members()) {
      if (holder->connection) holder->connection->send(announced_);
    }
  }
}

void BlenderPool::review() {
  std::vector<std::pair<double, HolderId>> ranked;
  for (const FleetMember* holder : node_.fleet().members()) {
    // Links often tie, so the faster processor decides.
    const double merit = rate_at(holder->load.usual_speed(), *holder) * std::sqrt(holder->load.usual_speed());
    if (merit > 0) ranked.emplace_back(members_.contains(holder->id) ? merit / kKeptShare : merit, holder->id);
  }
  live_holders_ = ranked.size();
  std::ranges::sort(ranked, std::greater());
  const size_t least = std::max<size_t>(kFewestBlenders, 1.25 * model_.tuning.blenders);
  ranked.resize(
      std::min(std::clamp(ranked.size() / kHoldersPerBlender, least, std::max(least, kMostBlenders)), ranked.size()));
  std::map<HolderId, Member> next;
  for (const auto& [merit, id] : ranked) next[id] = members_[id];
  members_ = std::move(next);
}

}  // namespace dlvr
