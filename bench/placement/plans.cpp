// Times the director's plans for fields of 120 timesteps of 32,768 blocks.
#include <fmt/core.h>

#include "gateway/placement/copy_plan.h"
#include "gateway/placement/placement.h"

namespace dlvr {
namespace {

constexpr int kGroups = 6;
constexpr uint32_t kTimesteps = 120;
constexpr Geometry kGeometry{.shape = {8192, 8192, 8192}, .block = 256};

RepairView calm_cluster(DatasetId fields, int holders) {
  RepairView view;
  std::vector<Candidate> candidates;
  for (int id = 0; id < holders; ++id) {
    view.holders.push_back(
        {.presence = HolderView::live, .settled = true, .group = id % kGroups, .room_bytes = uint64_t{1} << 50});
    candidates.push_back({static_cast<HolderId>(id), id % kGroups, 1, 1e9});
  }
  const std::vector<Replicas> homes = make_layout(kGeometry.grid(), candidates, {}, 1);
  for (uint32_t n = 0; n < fields * kTimesteps; ++n)
    view.block_tables.emplace_back(TimestepKey{n / kTimesteps + 1, n % kTimesteps}, kGeometry, 1);
  for (size_t number = 0; number < page_count(kGeometry.block_count()); ++number) {
    const std::span part = std::span(homes).subspan(number * kPageBlocks, kPageBlocks);
    const std::string page =
        ReplicasPage{std::vector<Fingerprint>(kPageBlocks, 7), {part.begin(), part.end()}}.encode();
    for (BlockTable& block_table : view.block_tables) block_table.merge(number, page, 1);
  }
  return view;
}

void measure(DatasetId fields, int holders) {
  RepairView view = calm_cluster(fields, holders);
  std::set<HolderId> filling;
  const Time began = Clock::now();
  plan_copies(view, filling);
  const Time lost = Clock::now();
  for (int id = 0; id < holders; id += kGroups) view.holders[id].presence = HolderView::gone;
  const CopyPlan plan = plan_copies(view, filling);
  fmt::print("| {} | {} | {:.2f} | {:.2f} | {} of {} |\n", fields, holders, to_seconds(lost - began),
             to_seconds(Clock::now() - lost), plan.backlog.size(), plan.copies_to_make);
}

}  // namespace
}  // namespace dlvr

int main() {
  fmt::print("| fields | holders | a calm plan, s | with a site lost, s | copies booked |\n|---|---|---|---|---|\n");
  dlvr::measure(1, 600);
  dlvr::measure(5, 3000);
  dlvr::measure(20, 3000);
}
