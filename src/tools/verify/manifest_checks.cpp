#include "tools/verify/manifest_checks.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <set>
#include <unordered_map>

namespace dlvr {
namespace {

// Covers the rounding of an event's times, and two clocks that tick at slightly different rates.
constexpr double kClockSlackMs = 5;

constexpr int kFewestRaysAllowed = 64;  // Along the longer side.

constexpr size_t kMostBlocksLookedUp = 16;  // For each frame.

constexpr int kSmallestBlockWithParts = 32;

// Names a block, or a part of one.
using Row = std::pair<BlockId, Part>;

std::string name_of(const Row& row) {
  const auto [block, part] = row;
  return part == kWholeBlock ? fmt::format("block {}", block) : fmt::format("part {} of block {}", int{part}, block);
}

// By block: its parts, or kWholeBlock alone. Only those that some event names are there.
using Listed = std::unordered_map<BlockId, std::vector<Part>>;

Listed listed_in(const Manifest& manifest) {
  Listed listed;
  for (const Event& event : manifest.events) {
    for (const BlockId block : event.blocks) listed[block];
  }
  for (size_t row = 0; row < manifest.ids.size() && !listed.empty(); ++row) {
    if (const auto named = listed.find(manifest.ids[row]); named != listed.end())
      named->second.push_back(manifest.part(row));
  }
  return listed;
}

// The listed rows that an event's nth entry is about.
std::vector<Row> rows_of(const Event& event, size_t n, const Listed& listed) {
  std::vector<Row> rows;
  for (const Part part : listed.at(event.blocks[n])) {
    if (event.part(n) == kWholeBlock || event.part(n) == part) rows.emplace_back(event.blocks[n], part);
  }
  return rows;
}

std::vector<Row> rows_of(const Event& event, const Listed& listed) {
  std::vector<Row> rows;
  for (size_t n = 0; n < event.blocks.size(); ++n)
    std::ranges::copy(rows_of(event, n, listed), std::back_inserter(rows));
  return rows;
}

const char* problem_of(const Event& event, const Listed& listed, const KnownHolders& holders, double age_ms) {
  if (!holders.groups.empty() && !holders.groups.contains(event.holder)) return "names no holder of the cluster";
  for (size_t n = 0; n < event.blocks.size(); ++n) {
    if (rows_of(event, n, listed).empty()) return "names a block or part that is not listed";
  }
  if (!event.sent_ms && event.kind == EventKind::timeout) return "is a timeout of work that was never sent";
  const int sent_ms = event.sent_ms.value_or(0);
  if (sent_ms < 0 || event.ended_ms < sent_ms || event.ended_ms > age_ms + kClockSlackMs) return "has impossible times";
  const bool was_well = holders.may_have_failed && !holders.may_have_failed(event.holder, sent_ms, age_ms);
  return event.kind == EventKind::failure && was_well ? "blames a holder that was well" : nullptr;
}

// Repair may have moved copies since, but only if holders were free to fail, and hardly all three.
void check_unsent(const Manifest& manifest, const KnownHolders& holders, Violations& found) {
  std::map<BlockId, std::set<std::string>> blamed;
  for (const Event& event : manifest.events) {
    if (event.sent_ms) continue;
    for (const BlockId block : event.blocks) blamed[block].insert(event.holder);
  }
  const auto may_be_its_holders = [&](BlockId block, std::set<std::string> names) {
    if (!holders.live_holders_of) return true;
    const std::set<std::string> live = holders.live_holders_of(manifest.request.timestep, block);
    names.insert(live.begin(), live.end());
    return names.size() <= (holders.may_have_failed ? kCopies : 2 * kCopies - 1);
  };
  const size_t stride = blamed.size() / kMostBlocksLookedUp + 1;
  for (size_t n = 0; const auto& [block, names] : blamed) {
    if (names.size() <= kCopies && (n++ % stride != 0 || may_be_its_holders(block, names))) continue;
    return found.push_back(
        {"order.event", fmt::format("unsent work on block {} is blamed on others than its holders", block)});
  }
}

// The finest level that each row is excused from. Unsent work needs the failure of all its holders, which are in
// three groups.
std::map<Row, Level> excuses_in(const Manifest& manifest, const KnownHolders& holders) {
  const Listed listed = listed_in(manifest);
  std::map<Row, Level> excuses;
  std::map<Row, std::set<std::string_view>> failed;
  for (Level level = 0; level < kLevels; ++level) {
    for (const Event& event : manifest.events) {
      if (event.level != level || (!event.sent_ms && event.kind != EventKind::failure)) continue;
      const auto group = holders.groups.find(event.holder);
      for (const Row& row : rows_of(event, listed)) {
        if (!event.sent_ms) failed[row].insert(group == holders.groups.end() ? event.holder : group->second);
        if (event.sent_ms || failed[row].size() >= kCopies) excuses.try_emplace(row, level);
      }
    }
  }
  return excuses;
}

}  // namespace

void check_listing(const Manifest& manifest, BlockId block_count, Violations& found) {
  std::vector<uint8_t> seen(block_count);  // A bit for each octant.
  for (size_t row = 0; row < manifest.ids.size(); ++row) {
    const BlockId block = manifest.ids[row];
    const Part part = manifest.part(row);
    const uint8_t octants = part == kWholeBlock ? 0xFF : 1 << part;
    if (block >= block_count || (seen[block] & octants) != 0)
      return found.push_back({"manifest.blocks", name_of({block, part}) + " is listed twice, or is not in the grid"});
    seen[block] |= octants;
  }
  if (const auto rise = std::ranges::adjacent_find(manifest.scores, std::less()); rise != manifest.scores.end()) {
    found.push_back({"order.scores_rise", fmt::format("the score {} is listed before {}", rise[0], rise[1])});
  }
}

void check_parts(const Manifest& manifest, const LeafTree& tree, Violations& found) {
  const int edge = tree.geometry().block;
  for (size_t row = 0; row < manifest.ids.size(); ++row) {
    const Part part = manifest.part(row);
    if (part == kWholeBlock) continue;
    const IndexBox voxels = tree.voxels_of(tree.leaf(manifest.ids[row]));
    bool exists = edge >= kSmallestBlockWithParts;
    for (int axis = 0; axis < 3; ++axis) exists &= (part >> axis & 1) == 0 || voxels.size(axis) > edge / 2;
    if (!exists) return found.push_back({"manifest.blocks", "there is no " + name_of({manifest.ids[row], part})});
  }
}

void check_bits(const Manifest& manifest, Violations& found) {
  if (manifest.bits == kEveryBit) return;
  const auto require = [&](bool holds, const char* problem) {
    if (!holds) found.push_back({"manifest.bits", fmt::format("{} bits {}", manifest.bits, problem)});
  };
  const View& view = manifest.request.view;
  const long double a = view.transfer.points.front().value, z = view.transfer.points.back().value;
  const long double span = view.transfer.scale == Scale::log ? std::log(z / a) : (z - a) / std::max(-a, z);
  // The slack is for a gateway that rounds a bound the other way.
  require(std::ldexp(8 - 1e-9, -manifest.bits) <= span, "do not resolve the transfer function");
  require(!view.surfaces, "are not all, as surfaces need");
  require(!manifest.final || !manifest.request.needs_every_bit(), "are not all, as was asked for");
}

void check_echo(const Manifest& manifest, const FrameRequest& sent, Violations& found) {
  const FrameRequest& echo = manifest.request;
  if (echo.dataset != sent.dataset || echo.timestep != sent.timestep || echo.limit_ms != sent.limit_ms ||
      echo.view != sent.view || echo.needs_every_ray() != sent.needs_every_ray() ||
      echo.needs_every_bit() != sent.needs_every_bit()) {
    found.push_back({"manifest.echo", "the manifest's request is not the one that was sent"});
  }
}

void check_rays(const Manifest& manifest, Violations& found) {
  const Size pixels = manifest.request.view.pixels(), rays = manifest.rays();
  const auto require = [&](bool holds, const char* problem) {
    if (holds) return;
    found.push_back({"manifest.rays", fmt::format("{} x {} rays for {} x {} pixels {}", rays.width, rays.height,
                                                  pixels.width, pixels.height, problem)});
  };
  const auto lying = [&](Size size) { return pixels.width < pixels.height ? Size{size.height, size.width} : size; };
  const Size picture = lying(pixels), grid = lying(rays);
  require(grid.width >= std::min(picture.width, kFewestRaysAllowed), "are too few");
  require(std::abs(grid.height * picture.width - grid.width * picture.height) <= picture.width, "have another shape");
  require(rays == pixels || !manifest.final || !manifest.request.needs_every_ray(), "are not all, as was asked for");
}

void check_events(const Manifest& manifest, const KnownHolders& holders, double age_ms, Violations& found) {
  if (manifest.events.empty()) return;
  const Listed listed = listed_in(manifest);
  for (const Event& event : manifest.events) {
    if (const char* problem = problem_of(event, listed, holders, age_ms)) {
      return found.push_back({"order.event", fmt::format("an event of {:?} {}", event.holder, problem)});
    }
  }
  check_unsent(manifest, holders, found);
}

size_t check_order_rule(const Manifest& manifest, Violations& found, const KnownHolders& holders) {
  const std::map<Row, Level> excuses = excuses_in(manifest, holders);
  size_t excused = 0, breaches = 0;
  std::string first_breach;
  Level finest_later = kLevels;
  for (size_t n = manifest.ids.size(); n-- > 0;) {
    const int level = manifest.levels[n] == kMissing ? kLevels : manifest.levels[n];
    if (level <= finest_later) {
      finest_later = static_cast<Level>(level);
    } else if (const auto excuse = excuses.find({manifest.ids[n], manifest.part(n)});
               excuse != excuses.end() && excuse->second <= finest_later) {
      ++excused;
    } else {
      ++breaches;
      first_breach = fmt::format("{} has level {} and a later one has {}", name_of({manifest.ids[n], manifest.part(n)}),
                                 int{manifest.levels[n]}, int{finest_later});
    }
  }
  if (breaches > 0)
    found.push_back({"order.inversion", fmt::format("{}, with no event ({} such)", first_breach, breaches)});
  return excused;
}

void check_same_ranking(const Manifest& one, const Manifest& other, Violations& found) {
  bool is_same = one.ids == other.ids && one.scores == other.scores;
  for (size_t row = 0; is_same && row < one.ids.size(); ++row) is_same = one.part(row) == other.part(row);
  if (!is_same) {
    found.push_back({"order.scores_vary", "two frames of one view rank their blocks differently"});
  }
}

}  // namespace dlvr
