#include "common/protocol/work_wire.h"

#include <gmock/gmock.h>

#include <functional>
#include <map>

#include "common/base/fault.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Orders with different `look`s have different transfer functions.
Order sample_order(int look = 0) {
  const View view{.width = 300,
                  .height = 100,
                  .camera = {{{1, 2, 3}}, {{4, 5, 7}}, {{0, 0, 1}}, Lens::orthographic, 0.1},
                  .transfer = {Scale::log, 2.5, {{0.1, {0, 0.5, 1}, 0}, {3.0 + look, {1, 0.25, 0}, 7}}},
                  .clip = Box{{{0, 1, 2}}, {{30, 40, 50}}}};
  const Task of_blocks{.id = 7,
                       .priority = Priority::background,
                       .time_left = 1234ms,
                       .scenes = {{{{1, 0, 0}, {3, 2, 1}}}},
                       .levels = std::make_shared<const std::vector<Level>>(std::vector<Level>{0, 0, kMissing, 3}),
                       .fingerprints = {11, ~uint64_t{0}, 13},
                       .stripes = 0x1FFC,
                       .first_stripe = 2,
                       .end_stripe = 13,
                       .effort = 5e6,
                       .thrifty = true,
                       .bytes = 4096,
                       .repeat = 2};
  Task of_region = of_blocks;
  of_region.levels = std::make_shared<const std::vector<Level>>(std::vector<Level>{1, 2, 3, kMissing});
  of_region.region = 1;
  of_region.fingerprints = {};
  const Geometry geometry{{200, 40, 21}, 16, {{-1, 0, 1}}, {{0.5, 1, 2}}};
  return {
      99, std::make_shared<const Subject>(TimestepKey{~uint64_t{0}, 3}, geometry, view, 77), {of_blocks, of_region}};
}

auto fields_of(const Task& task) {
  return std::tie(task.id, task.priority, task.time_left, task.scenes, *task.levels, task.region, task.fingerprints,
                  task.stripes, task.first_stripe, task.end_stripe, task.effort, task.thrifty, task.bytes, task.repeat,
                  task.ids, task.layers, task.bits, task.from_parts);
}

TEST(WorkWire, AnOrderArrivesAsItWasSent) {
  const Order sent = sample_order(), got = OrderDecoder().decode(OrderEncoder().encode(sent));
  EXPECT_EQ(got.frame, sent.frame);
  EXPECT_EQ(got.subject->timestep, sent.subject->timestep);
  EXPECT_EQ(got.subject->geometry, sent.subject->geometry);
  EXPECT_EQ(got.subject->view, sent.subject->view);
  EXPECT_EQ(got.subject->content, sent.subject->content);
  ASSERT_EQ(got.tasks.size(), 2);
  for (const size_t n : {0, 1}) EXPECT_EQ(fields_of(got.tasks[n]), fields_of(sent.tasks[n]));
}

TEST(WorkWire, ATaskCarriesPartsAndLeavesOfSeveralTiers) {
  Order sent = sample_order();
  Subject subject = *sent.subject;
  subject.geometry.block = 32;
  sent.subject = std::make_shared<const Subject>(subject);
  sent.tasks.resize(1);
  Task& task = sent.tasks[0];
  task.scenes = {{{{12, 0, 1}, {13, 2, 2}}, 1, 0}, {{{26'000'000, 0, 0}, {26'000'002, 1, 1}}, 22, 22}};
  task.ids = {6, 6, 200'000};
  task.layers = 300;
  task.bits = 4;
  const wire::Order message = OrderEncoder().encode(sent);
  EXPECT_EQ(fields_of(OrderDecoder().decode(message).tasks[0]), fields_of(task));

  const std::function<void(wire::Task&)> damages[] = {
      [](auto& bad) { bad.clear_ids(); },
      [](auto& bad) { bad.add_ids(1); },
      [](auto& bad) { bad.set_from_parts(true); },
      [](auto& bad) { bad.set_scenes(14, 23), bad.set_scenes(15, 23); },
      [](auto& bad) { bad.set_scenes(6, 2); },
      [](auto& bad) { bad.set_scenes(12, 4'000'000), bad.set_scenes(13, 2'000'000), bad.set_scenes(8, 0); }};
  for (const auto& damage : damages) {
    wire::Order bad = message;
    damage(*bad.mutable_tasks(0));
    EXPECT_THROW(OrderDecoder().decode(bad), Fault) << &damage - damages;
  }
}

TEST(WorkWire, AnOrderCarriesItsRays) {
  Order sent = sample_order();
  Subject subject = *sent.subject;
  subject.view.fewer_rays = {293, 98};
  sent.subject = std::make_shared<const Subject>(subject);
  EXPECT_EQ(OrderDecoder().decode(OrderEncoder().encode(sent)).subject->view, subject.view);
}

TEST(WorkWire, ADeadlineThatHasPassedLeavesNoTime) {
  Order order = sample_order();
  order.tasks[0].time_left = -5ms;
  EXPECT_EQ(OrderDecoder().decode(OrderEncoder().encode(order)).tasks[0].time_left, 0ms);
}

TEST(WorkWire, BothEndsAgreeOnTransferFunctionsAsSlotsAreReused) {
  OrderEncoder encoder;
  OrderDecoder decoder;
  for (uint32_t n = 0; n < 20 * kTransferSlots; ++n) {
    const Order order = sample_order(n * n % (3 * kTransferSlots + 5));
    ASSERT_EQ(decoder.decode(encoder.encode(order)).subject->view.transfer, order.subject->view.transfer);
    const wire::Order again = encoder.encode(order);
    EXPECT_FALSE(again.view().has_transfer());
    ASSERT_EQ(decoder.decode(again).subject->view.transfer, order.subject->view.transfer);
  }
}

template <class Message>
using Damages = std::map<std::string, std::function<void(Message&)>>;

TEST(WorkWire, RefusesMalformedOrders) {
  const auto with_rays = [](const std::vector<int>& sides) {
    return [sides](wire::Order& order) { order.mutable_view()->mutable_fewer_rays()->Add(sides.begin(), sides.end()); };
  };
  const Damages<wire::Order> damages = {
      {"no geometry", [](auto& order) { order.clear_geometry(); }},
      {"no width", [](auto& order) { order.mutable_view()->set_width(0); }},
      {"no rays", with_rays({0, 100})},
      {"more rays than pixels", with_rays({301, 100})},
      {"stripes past the rays", with_rays({150, 50})},
      {"half a grid of rays", with_rays({150})},
      {"short camera", [](auto& order) { order.mutable_view()->mutable_camera()->RemoveLast(); }},
      {"NaN camera", [](auto& order) { order.mutable_view()->set_camera(0, NAN); }},
      {"short clip", [](auto& order) { order.mutable_view()->mutable_clip()->RemoveLast(); }},
      {"no such slot", [](auto& order) { order.mutable_view()->set_transfer_slot(kTransferSlots); }},
      {"empty slot", [](auto& order) { order.mutable_view()->clear_transfer(); }},
      {"part of a point", [](auto& order) { order.mutable_view()->mutable_transfer()->add_points(9); }},
      {"whole blocks with no fingerprints", [](auto& order) { order.mutable_tasks(1)->set_region(0); }},
      {"finer than its region", [](auto& order) { order.mutable_tasks(1)->set_region(2); }},
      {"across regions",
       [](auto& order) {
         order.mutable_tasks(1)->set_scenes(0, 3);
         order.mutable_tasks(1)->set_scenes(3, 5);
       }},
  };
  for (const auto& [name, damage] : damages) {
    wire::Order order = OrderEncoder().encode(sample_order());
    damage(order);
    EXPECT_THROW(OrderDecoder().decode(order), Fault) << name;
  }
}

TEST(WorkWire, RefusesMalformedTasks) {
  const Damages<wire::Task> damages = {
      {"no such priority", [](auto& task) { task.set_priority(kPriorities); }},
      {"no such region", [](auto& task) { task.set_region(257); }},
      {"short box", [](auto& task) { task.mutable_scenes()->RemoveLast(); }},
      {"empty box", [](auto& task) { task.set_scenes(3, 1); }},
      {"before the grid", [](auto& task) { task.set_scenes(0, INT32_MIN); }},
      {"past the grid", [](auto& task) { task.set_scenes(5, INT32_MAX); }},
      {"too few levels", [](auto& task) { task.mutable_level_runs()->RemoveLast(); }},
      {"too many levels", [](auto& task) { task.add_level_runs(0xFFFFFFF8); }},
      {"no such level", [](auto& task) { task.set_level_runs(0, task.level_runs(0) + kLevels); }},
      {"too few fingerprints", [](auto& task) { task.mutable_fingerprints()->RemoveLast(); }},
      {"parts of small blocks", [](auto& task) { task.set_scenes(6, 1); }},
      {"too few bits", [](auto& task) { task.set_bits(1); }},
      {"no stripes", [](auto& task) { task.set_stripes(0); }},
      {"stripes that run backwards", [](auto& task) { task.set_first_stripe(UINT32_MAX); }},
      {"stripes past the image", [](auto& task) { task.set_end_stripe(14); }},
  };
  for (const auto& [name, damage] : damages) {
    wire::Order order = OrderEncoder().encode(sample_order());
    damage(*order.mutable_tasks(0));
    EXPECT_THROW(OrderDecoder().decode(order), Fault) << name;
  }
}

TEST(WorkWire, AResultArrivesAsItWasSentUnlessItsKindIsUnknown) {
  const std::string packed("a\0\xFF", 3);
  wire::TaskResult message = to_wire(TaskResult{5, 6, ResultKind::declined, ~StripeMask{1}, packed, 2.5, {7, 9}});
  EXPECT_THAT(from_wire(message),
              testing::FieldsAre(5, 6, ResultKind::declined, ~StripeMask{1}, packed, 2.5, testing::ElementsAre(7, 9)));
  message.set_kind(256);
  EXPECT_THROW(from_wire(message), Fault);
}

TEST(WorkWire, AHoldersAbsurdMeasurementsAreBounded) {
  HolderLoad sent{8, 16, {1, 2, 3, 4, 8}, {0, 4, 5, 6, 7}, {}, {}, 64, 32, {0, 1, 2, 3, 4}, {5, {6, 7}}};
  sent.reads.warm.back() = {0x1p-18, 2, 0.5};
  EXPECT_THAT(from_wire(to_wire(sent)),
              testing::FieldsAre(8, 16, testing::ElementsAre(1, 2, 3, 4, 8), testing::ElementsAre(0, 4, 5, 6, 7),
                                 testing::_, testing::_, 64, 32, testing::ElementsAre(0, 1, 2, 3, 4),
                                 testing::FieldsAre(5, testing::ElementsAre(6, 7))));
  EXPECT_THAT(from_wire(to_wire(sent)).reads.warm.back(), testing::FieldsAre(0x1p-18, 2, 0.5));
  sent = {NAN, INFINITY, {NAN, -5, 0, 0, 1e30}, {NAN, -5, 0, 0, 1e30}, {}, {}, INFINITY, NAN};
  sent.reads.cold[0] = {-1, NAN, INFINITY};
  const HolderLoad load = from_wire(to_wire(sent));
  const ReadCost& cost = load.reads.cold[0];
  EXPECT_EQ(load.read_backlog_s, load.backlog_s);
  for (const double value : std::vector<double>{load.speed, load.usual_speed, cost.disk_s, cost.effort, cost.misses,
                                                load.link_bytes_per_s, load.unsent_bytes}) {
    EXPECT_TRUE(value >= 0 && std::isfinite(value)) << value;
  }
  EXPECT_THAT(load.backlog_s, testing::ElementsAre(0, 0, 0, 0, testing::Lt(to_seconds(Duration::max()) / 1000)));
}

}  // namespace
}  // namespace dlvr
