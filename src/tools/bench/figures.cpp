#include "tools/bench/figures.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "common/protocol/frame_json.h"

namespace dlvr {
namespace {

constexpr size_t kShortestDrag = 3;
constexpr double kPoorDecibels = 30;

const std::map<Outcome, const char*> kOutcomeNames = {{Outcome::final_frame, "final"},
                                                      {Outcome::refused, "refused"},
                                                      {Outcome::superseded, "superseded"},
                                                      {Outcome::late, "late"},
                                                      {Outcome::lost, "lost"}};

// By nearest rank. Each is null if there are no values.
Json percentiles(std::vector<double> values, std::initializer_list<size_t> percents) {
  std::ranges::sort(values);
  Json json;
  for (const size_t percent : percents) {
    json[percent == 100 ? "max" : fmt::format("p{}", percent)] =
        values.empty() ? Json() : Json(values[(percent * values.size() + 99) / 100 - 1]);
  }
  return json;
}

double mean_of_worst_twentieth(std::vector<double> values) {
  std::ranges::sort(values);
  values.resize((values.size() + 19) / 20);
  return std::reduce(values.begin(), values.end()) / std::max<double>(values.size(), 1);
}

// The waits from a drag's first request to the first picture after its last.
void add_gaps(std::span<const Verdict* const> drag, int limit_ms, std::vector<double>& gaps) {
  if (drag.size() < kShortestDrag || std::ranges::count(drag, Outcome::lost, &Verdict::outcome) > 0) return;
  std::vector<double> marks{drag.front()->sent_ms, drag.back()->sent_ms + limit_ms + kGraceMs};
  for (const Verdict* verdict : drag)
    marks.insert(marks.end(), verdict->pictures_ms.begin(), verdict->pictures_ms.end());
  std::ranges::sort(marks);
  for (size_t n = 1; n < marks.size() && marks[n - 1] <= drag.back()->sent_ms; ++n)
    gaps.push_back(marks[n] - marks[n - 1]);
}

Json settled_figures(std::span<const PlannedRequest> plan, std::span<const Verdict> verdicts) {
  std::vector<double> quality, first_picture, final_frame, ray_shares, bits;
  std::array<double, kLevels + 1> blocks{};
  double refused = 0, excused = 0;
  for (size_t n = 0; n < plan.size(); ++n) {
    const Verdict& verdict = verdicts[n];
    if (!plan[n].settled || verdict.outcome == Outcome::lost) continue;
    quality.push_back(verdict.quality_db);
    if (!verdict.pictures_ms.empty()) first_picture.push_back(verdict.pictures_ms.front() - verdict.sent_ms);
    if (verdict.outcome == Outcome::final_frame) final_frame.push_back(verdict.pictures_ms.back() - verdict.sent_ms);
    if (verdict.ray_share) ray_shares.push_back(*verdict.ray_share);
    if (verdict.ray_share) bits.push_back(verdict.bits);
    refused += verdict.outcome == Outcome::refused;
    excused += verdict.excused;
    std::ranges::transform(blocks, verdict.blocks, blocks.begin(), std::plus());
  }
  const double listed = std::max(std::reduce(blocks.begin(), blocks.end()), 1.0);
  Json level_share;
  for (int level = 0; level <= kLevels; ++level)
    level_share[level == kLevels ? "missing" : std::to_string(level)] = blocks[level] / listed;
  return {{"settled", quality.size()},
          {"refused_share", refused / std::max<double>(quality.size(), 1)},
          {"excused_share", excused / listed},
          {"level_share", level_share},
          {"ray_share", percentiles(ray_shares, {5, 50, 95})},
          {"bits", percentiles(bits, {5, 50, 95})},
          {"first_picture_ms", percentiles(first_picture, {50, 95, 100})},
          {"final_frame_ms", percentiles(final_frame, {50, 95, 100})},
          {"quality_db", percentiles(quality, {5, 50})},
          {"poor_share", poor_share(quality)},
          {"headline_db", mean_of_worst_twentieth(quality)}};
}

std::string listing(const Json& numbers, int decimals, double scale = 1) {
  std::vector<std::string> parts;
  for (const auto& [name, number] : numbers.items()) {
    parts.push_back(number.is_null() ? name + ": -"
                                     : fmt::format("{}: {:.{}f}", name, scale * number.get<double>(), decimals));
  }
  if (numbers.contains("max")) std::ranges::rotate(parts, parts.begin() + 1);  // It sorts before the percentiles.
  return fmt::to_string(fmt::join(parts, ", "));
}

}  // namespace

double poor_share(std::span<const double> qualities_db) {
  const auto is_poor = [](double quality) { return quality < kPoorDecibels; };
  return std::ranges::count_if(qualities_db, is_poor) / std::max<double>(qualities_db.size(), 1);
}

Json per_frame_ms(const ProcessorTimes& used, double settled_frames) {
  const double factor = 1000 / std::max(settled_frames, 1.0);
  return {{"holders", factor * used.holders_s}, {"gateways", factor * used.gateways_s}};
}

std::vector<double> drag_gaps(std::span<const PlannedRequest> plan, std::span<const Verdict> verdicts) {
  std::map<int, std::vector<const Verdict*>> drag_of_user;
  std::vector<double> gaps;
  for (size_t n = 0; n < plan.size(); ++n) {
    std::vector<const Verdict*>& drag = drag_of_user[plan[n].user];
    drag.push_back(&verdicts[n]);
    if (plan[n].settled) add_gaps(std::exchange(drag, {}), plan[n].request.limit_ms, gaps);
  }
  return gaps;
}

Json figures_of(std::span<const PlannedRequest> plan, std::span<const Verdict> verdicts) {
  Json figures = settled_figures(plan, verdicts);
  figures["requests"] = plan.size();
  for (const auto& [outcome, name] : kOutcomeNames) {
    figures["outcomes"][name] = std::ranges::count(verdicts, outcome, &Verdict::outcome);
  }
  figures["drag_gap_ms"] = percentiles(drag_gaps(plan, verdicts), {50, 95, 100});
  std::vector<double> lags;
  uint64_t frames = 0, bytes = 0;
  for (size_t n = 0; n < plan.size(); ++n) {
    lags.push_back(verdicts[n].sent_ms - plan[n].at_ms);
    frames += verdicts[n].pictures_ms.size();
    bytes += verdicts[n].picture_bytes;
  }
  figures["send_lag_ms"] = percentiles(lags, {95, 100});
  figures["frames_checked"] = frames;
  figures["received_mb"] = bytes / 1e6;
  return figures;
}

std::string figures_text(const Json& figures) {
  const auto number = [&](const char* name) { return figures.at(name).get<double>(); };
  const std::pair<const char*, std::string> lines[] = {
      {"requests", fmt::format("{} ({})", number("requests"), listing(figures.at("outcomes"), 0))},
      {"frames checked", fmt::format("{}, in {:.0f} MB", number("frames_checked"), number("received_mb"))},
      {"send lag ms", listing(figures.at("send_lag_ms"), 0)},
      {"settled", fmt::format("{}, {:.1f}% refused", number("settled"), 100 * number("refused_share"))},
      {"first picture ms", listing(figures.at("first_picture_ms"), 0)},
      {"final frame ms", listing(figures.at("final_frame_ms"), 0)},
      {"drag gap ms", listing(figures.at("drag_gap_ms"), 0)},
      {"blocks by level %", listing(figures.at("level_share"), 1, 100)},
      {"rays % of pixels", listing(figures.at("ray_share"), 1, 100)},
      {"bits (23 is all)", listing(figures.at("bits"), 0)},
      {"blocks excused %", fmt::format("{:.2f}", 100 * number("excused_share"))},
      {"quality dB", listing(figures.at("quality_db"), 1)},
      {"under 30 dB %", fmt::format("{:.1f}", 100 * number("poor_share"))},
      {"headline dB", fmt::format("{:.2f} (the mean of the worst 5% of settled requests)", number("headline_db"))}};
  std::string text;
  for (const auto& [name, line] : lines) text += fmt::format("{:<19}{}\n", name, line);
  if (figures.contains("processor_ms_per_frame"))
    text += fmt::format("{:<19}{}\n", "core-ms a frame", listing(figures.at("processor_ms_per_frame"), 0));
  if (const uint64_t skipped = figures.value("location_checks_skipped", uint64_t{0})) {
    text += fmt::format("{:<19}{} (whether blamed holders had the block: copies had moved, or were not found)\n",
                        "checks skipped", skipped);
  }
  return text;
}

std::string request_log(std::span<const PlannedRequest> plan, std::span<const Verdict> verdicts) {
  std::string text;
  for (size_t n = 0; n < plan.size(); ++n) {
    const Verdict& verdict = verdicts[n];
    Json line = {{"user", plan[n].user},
                 {"seq", n},
                 {"eye", plan[n].request.view.camera.position[0]},  // With `seq`, it finds the gateway's timings.
                 {"settled", plan[n].settled},
                 {"sent_ms", verdict.sent_ms},
                 {"outcome", kOutcomeNames.at(verdict.outcome)},
                 {"pictures_ms", verdict.pictures_ms}};
    if (plan[n].settled) {
      line.update({{"quality_db", verdict.quality_db}, {"blocks", verdict.blocks}, {"excused", verdict.excused}});
      line["request"] = to_json(plan[n].request);
    }
    if (verdict.ray_share) line.update({{"ray_share", *verdict.ray_share}, {"bits", verdict.bits}});
    text += dump(line) + '\n';
  }
  return text;
}

}  // namespace dlvr
