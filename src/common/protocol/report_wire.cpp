#include "common/protocol/report_wire.h"

#include <algorithm>

#include "common/protocol/convert.h"

namespace dlvr {
namespace {

using Tags = std::vector<BrickTag>;
using WireTags = google::protobuf::RepeatedField<BrickTag>;

constexpr size_t kSharedReportBytes = 16 << 10, kBytesPerResult = 32;

void add_difference(const Tags& these, const Tags& without, WireTags& tags) {
  std::set_difference(these.begin(), these.end(), without.begin(), without.end(),
                      google::protobuf::RepeatedFieldBackInserter(&tags));
}

Tags changed(const Tags& before, const WireTags& added, const WireTags& removed) {
  Tags kept, after;
  kept.reserve(before.size());
  after.reserve(before.size() + added.size());
  require_wire(std::is_sorted(added.begin(), added.end()) && std::is_sorted(removed.begin(), removed.end()),
               "list of bricks");
  std::set_difference(before.begin(), before.end(), removed.begin(), removed.end(), std::back_inserter(kept));
  std::merge(kept.begin(), kept.end(), added.begin(), added.end(), std::back_inserter(after));
  require_wire(after.size() <= LargeBricks::kMostListed, "list of bricks");
  return after;
}

const LargeBricks& or_none(const std::shared_ptr<const LargeBricks>& bricks) {
  static const LargeBricks none;
  return bricks ? *bricks : none;
}

std::optional<uint64_t> orders_taken(const wire::Load& load) {
  return load.has_orders_taken() ? std::optional(load.orders_taken()) : std::nullopt;
}

uint64_t stamp_of(Time time) { return time.time_since_epoch() / std::chrono::microseconds(1); }

}  // namespace

std::optional<wire::Bricks> BrickLists::change_to(const std::shared_ptr<const LargeBricks>& bricks) {
  const std::shared_ptr<const LargeBricks> told = std::exchange(bricks_, bricks);
  const LargeBricks &before = or_none(told), &after = or_none(bricks);
  if (before.warm == after.warm && before.coming == after.coming) return std::nullopt;
  wire::Bricks change;
  add_difference(after.warm, before.warm, *change.mutable_warm_added());
  add_difference(before.warm, after.warm, *change.mutable_warm_removed());
  add_difference(after.coming, before.coming, *change.mutable_coming_added());
  add_difference(before.coming, after.coming, *change.mutable_coming_removed());
  return change;
}

void BrickLists::apply(const wire::Bricks& change) {
  const LargeBricks& before = or_none(bricks_);
  bricks_ = std::make_shared<const LargeBricks>(changed(before.warm, change.warm_added(), change.warm_removed()),
                                                changed(before.coming, change.coming_added(), change.coming_removed()));
}

std::vector<wire::Report> to_reports(std::vector<TaskResult> results, const wire::Load& load, Time now) {
  std::vector<wire::Report> reports;
  size_t bytes = 0;
  for (TaskResult& result : results) {
    const size_t more = kBytesPerResult + result.packed.size();
    if (reports.empty() || bytes + more > kSharedReportBytes) {
      *reports.emplace_back().mutable_load() = load;
      reports.back().set_sent_us(stamp_of(now));
      bytes = 0;
    }
    bytes += more;
    *reports.back().add_results() = to_wire(std::move(result));
  }
  return reports;
}

HolderNews from_wire(wire::Report report) {
  HolderNews news{.load = from_wire(report.load()),
                  .sent = std::chrono::microseconds(report.sent_us()),
                  .went_first = report.urgent(),
                  .orders_taken = orders_taken(report.load())};
  news.results.reserve(report.results_size());
  for (wire::TaskResult& result : *report.mutable_results()) news.results.push_back(from_wire(std::move(result)));
  return news;
}

wire::Load to_heartbeat(wire::Load load, Time now) {
  load.set_sent_us(stamp_of(now));
  return load;
}

HolderNews from_heartbeat(const wire::Load& load) {
  return {.load = from_wire(load),
          .sent = std::chrono::microseconds(load.sent_us()),
          .went_first = true,
          .orders_taken = orders_taken(load)};
}

}  // namespace dlvr
