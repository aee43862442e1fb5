#include "common/protocol/work_wire.h"

#include <algorithm>

#include "common/base/hash.h"
#include "common/protocol/convert.h"
#include "common/protocol/figure_wire.h"

namespace dlvr {
namespace {

using Doubles = google::protobuf::RepeatedField<double>;
using Floats = google::protobuf::RepeatedField<float>;

constexpr int kNumbersPerPoint = 5, kNumbersPerScene = 8;
// In all of a task's scenes, drawn or not. It allows for every block of a timestep in parts.
constexpr int64_t kMostPlaces = 8 * kMaxBlocksPerTimestep;
constexpr uint32_t kRunUnit = 8;
constexpr double kMostBytes = 1e12;

void add(Doubles& numbers, const std::array<double, 3>& v) { numbers.Add(v.begin(), v.end()); }
Vec3 vec_at(const Doubles& numbers, int at) { return {{numbers[at], numbers[at + 1], numbers[at + 2]}}; }

// Bounds a peer's measurement, NaN included, so that no sum of them overflows a Duration.
double bounded(double value, double most) { return value > 0 ? std::min(value, most) : 0; }

void encode_market(const Market& market, Floats& numbers) {
  if (market.recent_frames == 0) return;
  for (const double number : {market.recent_frames, market.log_prices[0], market.log_prices[1]})
    numbers.Add(static_cast<float>(number));
}

Market decode_market(const Floats& numbers) {
  constexpr double kMost = 1e6;
  if (numbers.size() != 3) return {};
  return {bounded(numbers[0], kMost), {bounded(numbers[1], kMost), bounded(numbers[2], kMost)}};
}

void encode_read_costs(const ReadCosts& reads, Floats& numbers) {
  numbers.Reserve(sizeof reads / sizeof(float));
  for (const auto* costs : {&reads.cold, &reads.warm}) {
    for (const ReadCost& cost : *costs) {
      for (const float figure : {cost.disk_s, cost.effort, cost.misses}) numbers.Add(figure);
    }
  }
}

wire::Transfer encode_transfer(const Transfer& transfer) {
  wire::Transfer message;
  message.set_log(transfer.scale == Scale::log);
  message.set_unit_length(transfer.unit_length);
  for (const TransferPoint& point : transfer.points) {
    message.add_points(point.value);
    add(*message.mutable_points(), point.colour);
    message.add_points(point.opacity);
  }
  return message;
}

Transfer decode_transfer(const wire::Transfer& message) {
  require_wire(message.points_size() % kNumbersPerPoint == 0, "transfer function");
  Transfer transfer{message.log() ? Scale::log : Scale::linear, message.unit_length(), {}};
  for (int at = 0; at < message.points_size(); at += kNumbersPerPoint) {
    transfer.points.push_back({message.points(at), vec_at(message.points(), at + 1), message.points(at + 4)});
  }
  return transfer;
}

void encode_view(const View& view, wire::View& message) {
  message.set_width(view.width);
  message.set_height(view.height);
  for (const Vec3& v : {view.camera.position, view.camera.target, view.camera.up}) add(*message.mutable_camera(), v);
  message.set_orthographic(view.camera.lens == Lens::orthographic);
  message.set_opening(view.camera.opening);
  if (view.fewer_rays) {
    message.add_fewer_rays(view.fewer_rays->width);
    message.add_fewer_rays(view.fewer_rays->height);
  }
  if (!view.has_figure_of({})) *message.mutable_figure() = encode_figure(view);
  if (view.clip) {
    add(*message.mutable_clip(), view.clip->min);
    add(*message.mutable_clip(), view.clip->max);
  }
}

View decode_view(const wire::View& message, const Transfer& transfer) {
  require_wire(message.camera_size() == 9 && (message.clip_size() == 0 || message.clip_size() == 6), "view");
  View view{.width = message.width(), .height = message.height(), .transfer = transfer};
  view.camera = {vec_at(message.camera(), 0), vec_at(message.camera(), 3), vec_at(message.camera(), 6),
                 message.orthographic() ? Lens::orthographic : Lens::perspective, message.opening()};
  if (message.clip_size()) view.clip = Box{vec_at(message.clip(), 0), vec_at(message.clip(), 3)};
  require_wire(message.fewer_rays().empty() || message.fewer_rays_size() == 2, "rays");
  if (!message.fewer_rays().empty()) view.fewer_rays = {message.fewer_rays(0), message.fewer_rays(1)};
  if (message.has_figure()) decode_figure(message.figure(), view);
  validate(view);
  return view;
}

void encode_task(const Task& task, wire::Task& message) {
  message.set_id(task.id);
  message.set_priority(static_cast<uint32_t>(task.priority));
  message.set_time_left_ms(std::max<int64_t>(task.time_left / std::chrono::milliseconds(1), 0));
  for (const TreeRange& scene : task.scenes) {
    for (const Index3& corner : {scene.places.low, scene.places.high})
      message.mutable_scenes()->Add(corner.begin(), corner.end());
    message.add_scenes(scene.depth);
    message.add_scenes(scene.tier);
  }
  for (auto run = task.levels->begin(); run != task.levels->end();) {
    const auto end = std::find_if(run, task.levels->end(), [&](Level level) { return level != *run; });
    message.add_level_runs(kRunUnit * (end - run) + *run + 1);
    run = end;
  }
  message.mutable_fingerprints()->Add(task.fingerprints.begin(), task.fingerprints.end());
  message.mutable_colour_fingerprints()->Add(task.colour_fingerprints.begin(), task.colour_fingerprints.end());
  message.mutable_tier_faces()->Add(task.tier_faces.begin(), task.tier_faces.end());
  message.set_region(task.region);
  message.set_stripes(task.stripes);
  message.set_first_stripe(task.first_stripe);
  message.set_end_stripe(task.end_stripe);
  message.set_effort(task.effort);
  message.set_thrifty(task.thrifty);
  message.set_bytes(task.bytes);
  message.set_repeat(task.repeat);
  message.mutable_ids()->Add(task.ids.begin(), task.ids.end());
  message.set_layers(task.layers);
  message.set_bits(task.bits == kEveryBit ? 0 : task.bits);
  message.set_from_parts(task.from_parts);
  for (const Lender& lender : task.lenders) {
    wire::Lender& added = *message.add_lenders();
    added.set_name(lender.name);
    added.set_address(lender.address);
    added.set_ticket(lender.ticket);
    added.set_of_colours(lender.of_colours);
    if (lender.detour) *added.mutable_detour() = *lender.detour;
  }
}

TreeRange decode_scene(std::span<const int32_t> numbers, const BlockTree& tree) {
  const int32_t depth = numbers[6], tier = numbers[7];
  require_wire(tier == 0 || (tier > 0 && tier <= deepest_tier(tree.geometry())), "tier");
  require_wire(depth == tier || (depth == tier + 1 && tree.geometry().block >= kLeastBlockWithParts), "depth");
  const TreeRange scene{{{numbers[0], numbers[1], numbers[2]}, {numbers[3], numbers[4], numbers[5]}},
                        static_cast<int16_t>(depth),
                        static_cast<int16_t>(tier)};
  require_wire(tree.geometry_of(scene.first()).grid().contains(scene.places), "box of blocks");
  int64_t count = 1;
  for (int axis = 0; axis < 3; ++axis) {
    require_wire(scene.places.low[axis] < scene.places.high[axis], "box of blocks");
    require_wire((count *= scene.places.size(axis)) <= kMostPlaces, "box of blocks");
  }
  return scene;
}

std::vector<TreeRange> decode_scenes(const wire::Task& message, const BlockTree& tree) {
  const std::span<const int32_t> numbers(message.scenes().data(), message.scenes_size());
  require_wire(!numbers.empty() && numbers.size() % kNumbersPerScene == 0 && message.region() <= kCoarsest, "task");
  const Level region = message.region();
  std::vector<TreeRange> scenes;
  for (size_t at = 0; at < numbers.size(); at += kNumbersPerScene) {
    const TreeRange& scene = scenes.emplace_back(decode_scene(numbers.subspan(at), tree));
    require_wire(!message.from_parts() || (scene.is_of_parts() && !region), "scene of parts");
    require_wire(!region || tree.region_around(scenes[0].first(), region).places_at(scene.depth).contains(scene.places),
                 "region");
  }
  return scenes;
}

std::vector<Level> decode_levels(const wire::Task& message, std::span<const TreeRange> scenes) {
  int64_t count = 0;
  for (const TreeRange& scene : scenes) count += scene.places.count();
  require_wire(count <= kMostPlaces, "task");
  std::vector<Level> levels;
  for (const uint32_t run : message.level_runs()) {
    const Level level = static_cast<int>(run % kRunUnit) - 1;
    require_wire(level == kMissing || (level >= static_cast<Level>(message.region()) && level <= kCoarsest), "level");
    require_wire(std::ssize(levels) + run / kRunUnit <= count, "run of levels");
    levels.insert(levels.end(), run / kRunUnit, level);
  }
  const int64_t drawn = count - std::ranges::count(levels, kMissing);
  const bool is_from_blocks = !message.region() && !message.from_parts();
  require_wire(std::ssize(levels) == count && message.fingerprints_size() == (is_from_blocks ? drawn : 0), "task");
  const bool needs_ids = std::ranges::any_of(scenes, [](const TreeRange& scene) { return scene.tier > 0; });
  require_wire(message.ids().empty() ? !needs_ids : message.ids_size() == drawn && !message.region(), "list of ids");
  return levels;
}

std::vector<Lender> decode_lenders(const wire::Task& message) {
  require_wire(message.lenders().empty() || message.region() == 0, "list of lenders");
  std::vector<Lender> lenders;
  for (const wire::Lender& lender : message.lenders()) {
    lenders.push_back({0, lender.name(), lender.address(), lender.ticket(), lender.of_colours()});
    if (lender.has_detour()) lenders.back().detour = std::make_shared<const wire::Detour>(lender.detour());
  }
  return lenders;
}

Task decode_task(const wire::Task& message, const Subject& subject) {
  require_wire(message.priority() < kPriorities && message.stripes() && message.first_stripe() < message.end_stripe() &&
                   message.end_stripe() <= static_cast<uint32_t>(stripe_count(subject.view.rays().height)),
               "task");
  require_wire(message.colour_fingerprints_size() == (subject.colours ? message.fingerprints_size() : 0), "task");
  require_wire(message.tier_faces().empty() || message.tier_faces_size() == message.ids_size(), "task");
  require_wire(message.bits() == 0 || (message.bits() >= kFewestBits && message.bits() < kEveryBit), "bits");
  const std::vector<TreeRange> scenes = decode_scenes(message, subject.geometry);
  return {.id = message.id(),
          .priority = static_cast<Priority>(message.priority()),
          .time_left = std::chrono::milliseconds(message.time_left_ms()),
          .scenes = scenes,
          .levels = std::make_shared<const std::vector<Level>>(decode_levels(message, scenes)),
          .region = static_cast<Level>(message.region()),
          .fingerprints = {message.fingerprints().begin(), message.fingerprints().end()},
          .stripes = message.stripes(),
          .first_stripe = static_cast<int>(message.first_stripe()),
          .end_stripe = static_cast<int>(message.end_stripe()),
          .effort = static_cast<float>(bounded(message.effort(), 1e14)),
          .thrifty = message.thrifty(),
          .bytes = static_cast<float>(bounded(message.bytes(), kMostBytes)),
          .lenders = decode_lenders(message),
          .colour_fingerprints = {message.colour_fingerprints().begin(), message.colour_fingerprints().end()},
          .repeat = message.repeat(),
          .ids = {message.ids().begin(), message.ids().end()},
          .layers = message.layers(),
          .bits = message.bits() ? static_cast<int>(message.bits()) : kEveryBit,
          .from_parts = message.from_parts(),
          .tier_faces = {message.tier_faces().begin(), message.tier_faces().end()}};
}

}  // namespace

wire::Order OrderEncoder::encode(const Order& order) {
  const Subject& subject = *order.subject;
  wire::Order message;
  message.set_frame(order.frame);
  message.set_reads_ahead(order.reads_ahead);
  encode_market(order.market, *message.mutable_market());
  *message.mutable_timestep() = to_wire(subject.timestep);
  *message.mutable_geometry() = to_wire(subject.geometry);
  message.set_content(subject.content);
  if (subject.colours) {
    *message.mutable_colour_timestep() = to_wire(subject.colours->timestep);
    message.set_colour_content(subject.colours->content);
  }
  encode_view(subject.view, *message.mutable_view());

  const Transfer& transfer = subject.view.transfer;
  const uint64_t hash =
      checksum(std::as_bytes(std::span(transfer.points)),
               scramble(std::bit_cast<uint64_t>(transfer.unit_length)) + (transfer.scale == Scale::log));
  uint32_t slot = std::ranges::find(hashes_, std::optional(hash)) - hashes_.begin();
  if (slot == kTransferSlots) {
    slot = next_slot_++ % kTransferSlots;
    hashes_[slot] = hash;
    *message.mutable_view()->mutable_transfer() = encode_transfer(transfer);
  }
  message.mutable_view()->set_transfer_slot(slot);

  for (const Task& task : order.tasks) encode_task(task, *message.add_tasks());
  return message;
}

Order OrderDecoder::decode(const wire::Order& message) {
  const wire::View& view = message.view();
  require_wire(view.transfer_slot() < kTransferSlots, "transfer slot");
  if (view.has_transfer()) transfers_[view.transfer_slot()] = decode_transfer(view.transfer());
  std::optional<ColourField> colours;
  if (message.has_colour_timestep()) colours = {from_wire(message.colour_timestep()), message.colour_content()};
  Order order{message.frame(), std::make_shared<const Subject>(
                                   from_wire(message.timestep()), from_wire(message.geometry()),
                                   decode_view(view, transfers_[view.transfer_slot()]), message.content(), colours)};
  for (const wire::Task& task : message.tasks()) order.tasks.push_back(decode_task(task, *order.subject));
  order.reads_ahead = message.reads_ahead();
  order.market = decode_market(message.market());
  return order;
}

wire::Load to_wire(const HolderLoad& load, bool has_read_costs) {
  wire::Load message;
  message.set_speed(load.speed);
  message.set_usual_speed(load.usual_speed);
  if (has_read_costs) encode_read_costs(load.reads, *message.mutable_reads());
  message.set_urgent_backlog_s(load.backlog_s[0]);
  message.set_pressing_backlog_s(load.backlog_s[1]);
  message.set_backlog_s(load.backlog_s[2]);
  message.set_total_backlog_s(load.backlog_s[4]);
  message.set_patient_backlog_s(load.backlog_s[4] - load.backlog_s[3]);
  if (load.read_backlog_s.back() > 0)
    message.mutable_read_backlog_s()->Add(load.read_backlog_s.begin(), load.read_backlog_s.end());
  message.set_link_bytes_per_s(load.link_bytes_per_s);
  message.set_unsent_bytes(load.unsent_bytes);
  encode_market(load.market, *message.mutable_market());
  if (load.backlog_bytes.back() > 0)
    message.mutable_backlog_bytes()->Add(load.backlog_bytes.begin(), load.backlog_bytes.end());
  return message;
}

HolderLoad from_wire(const wire::Load& message) {
  constexpr double kMostSpeed = 1e12, kMostBacklogSeconds = 3600;
  HolderLoad load{.speed = bounded(message.speed(), kMostSpeed),
                  .usual_speed = bounded(message.usual_speed(), kMostSpeed),
                  .backlog_s = {bounded(message.urgent_backlog_s(), kMostBacklogSeconds),
                                bounded(message.pressing_backlog_s(), kMostBacklogSeconds),
                                bounded(message.backlog_s(), kMostBacklogSeconds),
                                bounded(message.total_backlog_s() - message.patient_backlog_s(), kMostBacklogSeconds),
                                bounded(message.total_backlog_s(), kMostBacklogSeconds)},
                  .link_bytes_per_s = bounded(message.link_bytes_per_s(), kMostBytes),
                  .unsent_bytes = bounded(message.unsent_bytes(), kMostBytes)};
  load.market = decode_market(message.market());
  int figures = 0;
  const auto next = [&](double most) -> float {
    return figures < message.reads_size() ? bounded(message.reads(figures++), most) : 0;
  };
  for (auto* costs : {&load.reads.cold, &load.reads.warm}) {
    for (ReadCost& cost : *costs) cost = {next(1e-3), next(1e3), next(1)};
  }
  for (int n = 0; n < std::min(message.backlog_bytes_size(), kPriorities); ++n)
    load.backlog_bytes[n] = bounded(message.backlog_bytes(n), kMostBytes);
  for (int n = 0; n < std::min(message.read_backlog_s_size(), kPriorities); ++n)
    load.read_backlog_s[n] = bounded(message.read_backlog_s(n), kMostBacklogSeconds);
  return load;
}

wire::TaskResult to_wire(TaskResult result) {
  wire::TaskResult message;
  message.set_frame(result.frame);
  message.set_task(result.task);
  message.set_kind(static_cast<uint32_t>(result.kind));
  message.set_stripes(result.stripes);
  message.set_packed(std::move(result.packed));
  message.set_effort(result.effort);
  message.mutable_lacking()->Add(result.lacking.begin(), result.lacking.end());
  return message;
}

TaskResult from_wire(wire::TaskResult message) {
  require_wire(message.kind() <= static_cast<uint32_t>(ResultKind::unreadable), "result");
  return {message.frame(),
          message.task(),
          static_cast<ResultKind>(message.kind()),
          message.stripes(),
          std::move(*message.mutable_packed()),
          static_cast<float>(bounded(message.effort(), 1e14)),
          {message.lacking().begin(), message.lacking().end()}};
}

}  // namespace dlvr
