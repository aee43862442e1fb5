#include "gateway/recovery/descriptions.h"

#include <fmt/format.h>

#include <ranges>

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/protocol/convert.h"

namespace dlvr {
namespace {

constexpr Duration kCallTimeout = std::chrono::seconds(60);

// A description, with the holders that have it. The record has none.
struct Timeline {
  DatasetPtr dataset;
  std::vector<HolderId> holders;
};

// The note that three holders agree on, or else most of those that answer. Null if none does.
Async<DatasetPtr> read_note(Context& context, DatasetId id, const std::vector<HolderId>& holders,
                            RecoveryReport& report) {
  wire::ReadDatasetNote request;
  request.set_id(id);
  std::map<std::pair<std::string, std::string>, size_t> votes;
  DatasetPtr best;
  size_t most_votes = 0;
  for (auto holder = holders.begin(); holder != holders.end() && most_votes < kCopies; ++holder) {
    try {
      const auto reply = co_await context.roster.call<wire::DatasetNote>(*holder, request, Lane::bulk, kCallTimeout);
      const DatasetPtr noted = dataset_of(reply.message, id);
      const size_t count = ++votes[{reply.message.name(), reply.message.record()}];
      if (count <= most_votes) continue;
      most_votes = count;
      best = noted;
    } catch (const Fault&) {
      note_absent(context, *holder, report);
    }
  }
  co_return best;
}

// The record first, and then the notes that it does not cover, the latest first.
Async<std::vector<Timeline>> read_timelines(Context& context, DatasetId id, const HolderSurvey::OfDataset& found,
                                            RecoveryReport& report) {
  const DatasetPtr on_record = context.catalog.directory().find(id);
  std::vector<Timeline> lines;
  if (on_record) lines.push_back({on_record});
  for (const auto& [version, holders] : std::views::reverse(found.described)) {
    if (on_record && !version.growth.is_ahead_of(growth_of(*on_record)) &&
        version.times_digest == times_digest(on_record->description, version.growth.timesteps)) {
      continue;
    }
    const DatasetPtr noted = co_await read_note(context, id, holders, report);
    if (!noted) {
      throw Fault(FaultKind::unavailable, "holder_down", "the holders of a dataset's description do not answer");
    }
    if (!lines.empty() && noted->description.geometry != lines.front().dataset->description.geometry) {
      report.warnings.push_back(fmt::format("{}: {} know it as {}, with another origin or spacing, which are not used",
                                            lines.front().dataset->description.name, names_of(context.roster, holders),
                                            noted->description.name));
      continue;
    }
    lines.push_back({noted, holders});
  }
  co_return lines;
}

// In this timestep or a later one.
Async<bool> has_receipts(Roster& roster, const Timeline& line, const HolderSurvey::OfDataset& found, uint32_t first) {
  for (auto later = found.timesteps.lower_bound(first); later != found.timesteps.end(); ++later) {
    const TimestepKey timestep{line.dataset->id, later->first};
    for (const HolderId holder : later->second) {
      if (std::ranges::count(line.holders, holder) == 0) continue;
      const std::set<BlockKey> receipts = co_await read_receipts(roster, holder, timestep);
      if (!receipts.empty()) co_return true;
    }
  }
  co_return false;
}

// What speaks for a timeline, from where it parts from another. A refused append can leave one with no block.
enum class Claim { none, receipts, preferred, on_record };

Async<Claim> claim_of(Roster& roster, const Timeline& line, const HolderSurvey& survey, uint32_t parting) {
  if (line.holders.empty()) co_return Claim::on_record;
  if (std::ranges::count(line.holders, survey.preferred) > 0) co_return Claim::preferred;
  const bool is_saved = co_await has_receipts(roster, line, survey.datasets.at(line.dataset->id), parting);
  co_return is_saved ? Claim::receipts : Claim::none;
}

// Those that yield to no other. Any two of them agree, or both have receipts.
Async<std::vector<Timeline>> standing_lines(Roster& roster, const std::vector<Timeline>& lines,
                                            const HolderSurvey& survey) {
  std::set<size_t> yielding;
  for (const Claim at_least : {Claim::receipts, Claim::none}) {
    for (size_t a = 0; a < lines.size(); ++a) {
      for (size_t b = a + 1; b < lines.size(); ++b) {
        const auto parting = first_other_time(lines[a].dataset->description, lines[b].dataset->description);
        if (!parting || (at_least == Claim::none && (yielding.contains(a) || yielding.contains(b)))) continue;
        const Claim of_a = co_await claim_of(roster, lines[a], survey, *parting);
        const Claim of_b = co_await claim_of(roster, lines[b], survey, *parting);
        if (of_a != of_b || (of_a == Claim::none && at_least == Claim::none)) yielding.insert(of_a < of_b ? a : b);
      }
    }
  }
  std::vector<Timeline> standing;
  for (size_t i = 0; i < lines.size(); ++i) {
    if (!yielding.contains(i)) standing.push_back(lines[i]);
  }
  co_return standing;
}

DatasetPtr cut_short(DatasetEntry dataset, uint32_t timesteps) {
  dataset.appended -= std::min(dataset.appended, dataset.description.timesteps - timesteps);
  dataset.description.timesteps = timesteps;
  dataset.description.times.resize(timesteps);
  dataset.record = dataset.encode();
  return std::make_shared<DatasetEntry>(std::move(dataset));
}

Async<Geometry> read_geometry(Roster& roster, DatasetId id, const HolderSurvey::OfDataset& found) {
  wire::AskGeometry request;
  request.set_dataset(id);
  const HolderId holder = found.timesteps.rbegin()->second.front();
  const auto reply = co_await roster.call<wire::Geometry>(holder, request, Lane::bulk, kCallTimeout);
  co_return from_wire(reply.message);
}

}  // namespace

DatasetPtr dataset_of(const wire::DatasetNote& note, DatasetId id) {
  Directory directory;
  directory.apply({keys::kDatasets + note.name(), note.record()});
  DatasetPtr dataset = directory.find(id);
  require_wire(dataset && note.id() == id && note.version() == dataset->description.timesteps, "note of a dataset");
  validate(dataset->description);
  return dataset;
}

std::optional<uint32_t> first_other_time(const Dataset& a, const Dataset& b) {
  const auto [in_a, in_b] = std::ranges::mismatch(a.times, b.times);
  if (in_a == a.times.end() || in_b == b.times.end()) return std::nullopt;
  return in_a - a.times.begin();
}

Async<DatasetPtr> newest_description(Context& context, DatasetId id, HolderSurvey& survey, RecoveryReport& report) {
  HolderSurvey::OfDataset& found = survey.datasets.at(id);
  const std::vector<Timeline> lines = co_await read_timelines(context, id, found, report);
  if (lines.empty()) co_return nullptr;
  std::vector<Timeline> standing = co_await standing_lines(context.roster, lines, survey);
  const bool is_circular = standing.empty();
  if (is_circular) standing = lines;
  const Timeline* newest = &standing.front();
  for (const Timeline& line : standing) {
    if (growth_of(*line.dataset).is_ahead_of(growth_of(*newest->dataset))) newest = &line;
  }
  const Dataset& longest = newest->dataset->description;
  uint32_t agreed = longest.timesteps;
  for (const Timeline& line : lines) {
    const std::optional<uint32_t> parting = first_other_time(longest, line.dataset->description);
    if (!parting) continue;
    const bool is_rival = std::ranges::count(standing, line.dataset, &Timeline::dataset) > 0;
    report.warnings.push_back(fmt::format(
        "{}: timestep {} has the time {}{}, but {} on {}. {}", longest.name, *parting, longest.times[*parting],
        newest->holders.empty() ? "" : " on " + names_of(context.roster, newest->holders),
        line.dataset->description.times[*parting], names_of(context.roster, line.holders),
        is_rival ? "Both are kept, and neither is served until you choose: `dlvr recover --prefer HOLDER`"
                 : "Their blocks are left out from there on. Load that time into another dataset"));
    if (is_rival) {
      agreed = std::min(agreed, *parting);
      survey.rivals.insert(line.holders.begin(), line.holders.end());
      survey.rivals.insert(newest->holders.begin(), newest->holders.end());
    }
    for (auto later = found.timesteps.lower_bound(*parting); later != found.timesteps.end(); ++later) {
      for (const HolderId holder : line.holders) std::erase(later->second, holder);
    }
  }
  if (agreed == longest.timesteps) co_return newest->dataset;
  found.timesteps.erase(found.timesteps.lower_bound(agreed), found.timesteps.end());
  co_return cut_short(*newest->dataset, std::max(agreed, 1U));
}

Async<bool> has_rival_times(Context& context, DatasetId id, const HolderSurvey& survey,
                            const std::vector<HolderId>& holders) {
  const HolderSurvey::OfDataset& found = survey.datasets.at(id);
  const DatasetPtr on_record = context.catalog.directory().find(id);
  const auto is_the_record = [&](const auto& noted) {
    return noted.first.times_digest == times_digest(on_record->description, on_record->description.timesteps);
  };
  if (!on_record || std::ranges::none_of(found.described, is_the_record)) co_return false;
  RecoveryReport unreported;  // The rest of the pass warns of the same.
  std::vector<Timeline> lines = co_await read_timelines(context, id, found, unreported);
  for (Timeline& line : lines) {
    const std::optional<uint32_t> parting = first_other_time(on_record->description, line.dataset->description);
    if (!parting) continue;
    std::erase_if(line.holders, [&](HolderId holder) { return std::ranges::count(holders, holder) == 0; });
    const bool is_saved = co_await has_receipts(context.roster, line, found, *parting);
    if (is_saved) co_return true;
  }
  co_return false;
}

Async<> describe_or_warn(Context& context, const Permit& permit, const HolderSurvey& survey,
                         const std::optional<RecoveryChoices::Description>& given, RecoveryReport& report) {
  const Directory& now = context.catalog.directory();
  for (const auto& [id, found] : survey.datasets) {
    if (!found.described.empty() || found.timesteps.empty() || now.find(id) || now.deleted.contains(id)) continue;
    Dataset description{.timesteps = found.timesteps.rbegin()->first + 1};
    description.geometry = co_await read_geometry(context.roster, id, found);
    Geometry& geometry = description.geometry;
    if (!given || given->dataset != id) {
      report.warnings.push_back(fmt::format(
          "holders have blocks of {} timesteps of {} x {} x {} voxels, but no description of them. Start any holder "
          "that "
          "is away, or give it: `dlvr recover --describe {:016x} --name NAME --origin X,Y,Z --spacing X,Y,Z`",
          description.timesteps, geometry.shape[0], geometry.shape[1], geometry.shape[2], id));
      continue;
    }
    description.name = given->name;
    const auto tree = survey.trees.lower_bound({{id, 0}});
    const auto leaves = survey.cut_from.lower_bound({{id, 0}, 0});
    description.refined = (tree != survey.trees.end() && tree->first.of.dataset == id) ||
                          (leaves != survey.cut_from.end() && leaves->first.first.dataset == id);
    geometry.origin = given->origin;
    geometry.spacing = given->spacing;
    validate(description);
    const DatasetEntry dataset{description, id, automatic_cluster_edge(geometry, context.roster.members().size())};
    const std::function plan = [&](const Directory& directory, Txn& txn) {
      permit.require();
      if (directory.find(dataset.id)) return;
      if (directory.datasets.contains(description.name))
        throw Fault(FaultKind::conflict, "dataset_exists", "another dataset is named " + description.name);
      txn.puts.push_back({keys::kDatasets + description.name, dataset.encode()});
      txn.puts.push_back({keys::of(keys::kSealed, dataset.id)});
      plan_closing(directory, txn);
    };
    co_await context.catalog.edit(plan);
    report.datasets.push_back(description.name);
  }
  const DatasetPtr described = given ? now.find(given->dataset) : nullptr;
  if (given && (!described || described->description.name != given->name))
    report.warnings.push_back(fmt::format("no blocks await a description under the id {:016x}", given->dataset));
}

}  // namespace dlvr
