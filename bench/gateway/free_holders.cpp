#include "free_holders.h"

#include <deque>
#include <thread>

#include "common/base/secret.h"
#include "common/net/fleet.h"
#include "common/protocol/convert.h"
#include "common/protocol/region_wire.h"
#include "common/protocol/report_wire.h"
#include "common/protocol/task_blocks.h"
#include "image/composite/codec.h"
#include "image/composite/packed_stripe.h"
#include "image/score/projection.h"

namespace dlvr {
namespace {

constexpr double kFilledShare = 0.6;  // Of the rectangle around a box.
constexpr size_t kProgressBytes = 48 << 10;

// By width in columns: thin, noisy fog, which hides nothing behind it.
std::vector<std::string> pack_samples() {
  Dice dice(1);
  std::vector<std::string> samples(kMaxImageSide / kQuadSide + 1);
  Stripe stripe;
  for (size_t columns = 1; columns < samples.size(); ++columns) {
    for (int n = 0; n < kQuadsPerColumn; ++n) {
      PixelQuad& quad = stripe.quads.emplace_back();
      for (int pixel = 0; pixel < kQuadPixels; ++pixel) {
        quad.alpha[pixel] = dice.between(0.02, 0.035);
        quad.red[pixel] = quad.alpha[pixel] * dice.between(0.6, 0.8);
        quad.green[pixel] = quad.alpha[pixel] * 0.5F;
        quad.blue[pixel] = quad.alpha[pixel] - quad.red[pixel];
      }
    }
    pack_stripe(stripe, Packing::quick, {0.6F, std::vector(columns, 0.25F)}, samples[columns]);
  }
  return samples;
}

void add_stripe(int index, const PixelRect& rect, std::string& packed) {
  static const std::vector<std::string> samples = pack_samples();
  const int columns = 1 + static_cast<int>(kFilledShare * (rect.right - rect.left) / kQuadSide);
  const std::string& sample = samples[columns];
  StripeHeader header;
  std::memcpy(&header, sample.data(), sizeof header);
  header.index = index;
  header.first_column = rect.left / kQuadSide;
  header.last_column = header.first_column + columns - 1;
  packed.append(reinterpret_cast<const char*>(&header), sizeof header).append(sample, sizeof header);
}

// In the frame's grid of rays.
PixelRect rect_of(const Subject& subject, const Task& task) {
  const View& view = subject.view;
  const Projection projection(
      subject.geometry,
      {.width = view.rays().width, .height = view.rays().height, .camera = view.camera, .clip = view.clip});
  PixelRect rect;
  const size_t stride = task.levels->size() / 64 * 2 + 1;
  for_each_drawn_block(subject.geometry, task, [&](const DrawnBlock& block) {
    if (block.offset % stride != 0) return;
    if (const auto footprint = projection.footprint(block.box)) rect.include(footprint->rect);
  });
  return rect;
}

class FreeHolder {
 public:
  FreeHolder(asio::io_context& loop, const Credentials& credentials, const SimMachine& machine, double speed)
      : endpoint_(loop, credentials), load_{speed, speed} {
    load_.link_bytes_per_s = 12.5e6;
    for (BrickTag tag = 0; tag < LargeBricks::kMostListed; ++tag) load_.bricks.warm.push_back(scramble(++bricks_read_));
    load_.bricks.sort();
    endpoint_.on_accept([this](const ConnectionPtr& gateway) {
      gateway_ = gateway;
      tell_bricks();
      spawn(endpoint_.loop(), beat());
    });
    Router& router = endpoint_.router();
    router.on<wire::Order>(Role::gateway,
                           [this](const Incoming<wire::Order>& in) { take(decoder_.decode(in.message)); });
    router.on<wire::KnownRegions>(Role::gateway, [&machine](const Incoming<wire::KnownRegions>& in) {
      in.from->send(answer_to(in.message, machine.regions));
    });
    router.on<wire::Cancel>(Role::gateway, [](const Incoming<wire::Cancel>&) {});
    router.serve<wire::Filler, wire::Filler>(Role::gateway,
                                             [](Incoming<wire::Filler> in) -> Async<Parcel<wire::Filler>> {
                                               Parcel<wire::Filler> reply;
                                               reply.attachment = Attachment::of(std::string(in.message.bytes(), 0));
                                               co_return reply;
                                             });
  }

  std::string listen() { return endpoint_.listen("127.0.0.1:0", Role::gateway); }

 private:
  void tell_bricks() {
    if (const auto change = told_.change_to(std::make_shared<const LargeBricks>(load_.bricks))) gateway_->send(*change);
  }

  // It takes the place of the oldest.
  void read_brick() {
    std::vector<BrickTag>& warm = load_.bricks.warm;
    const BrickTag brick = scramble(++bricks_read_), oldest = scramble(bricks_read_ - LargeBricks::kMostListed);
    warm.erase(std::ranges::lower_bound(warm, oldest));
    warm.insert(std::ranges::lower_bound(warm, brick), brick);
    tell_bricks();
  }

  wire::Load load() {
    for (int n = 0; n < kPriorities; ++n) load_.backlog_s[n] = std::max(to_seconds(free_at_[n] - Clock::now()), 0.0);
    return to_wire(load_);
  }

  Async<> beat() {
    for (Duration pause = kHeartbeat * (random_id() % 100) / 100; gateway_->is_open(); pause = kHeartbeat) {
      if (Clock::now() > last_told_ + kHeartbeat / 2) gateway_->send(to_heartbeat(load(), Clock::now()));
      co_await sleep_for(pause);
    }
  }

  void take(const Order& order) {
    for (const Task& task : order.tasks) {
      const int priority = static_cast<int>(task.priority);
      const Duration work = from_seconds((task.effort + kEffortPerTask) / load_.speed);
      for (int n = priority; n < kPriorities; ++n) free_at_[n] = std::max(free_at_[n], Clock::now()) + work;
      spawn(endpoint_.loop(), answer(order.frame, order.subject, task, free_at_[priority]));
    }
  }

  Async<> answer(FrameId frame, std::shared_ptr<const Subject> subject, Task task, Time done) {
    co_await sleep_for(done - Clock::now());
    read_brick();
    const PixelRect rect = rect_of(*subject, task);
    TaskResult result{frame, task.id, ResultKind::progress};
    for (StripeMask left = task.stripes; left;) {
      const StripeMask bit = left & -left;
      for (int index = task.first_stripe; index < task.end_stripe && rect.left <= rect.right; ++index) {
        if (stripe_bit(index) == bit) add_stripe(index, rect, result.packed);
      }
      result.stripes |= bit;
      result.effort += task.effort / std::popcount(task.stripes);
      left ^= bit;
      if (!left) result.kind = ResultKind::drawn;
      if (!left || result.packed.size() >= kProgressBytes)
        send(std::exchange(result, {frame, task.id, ResultKind::progress}));
    }
  }

  void send(TaskResult result) {
    last_told_ = Clock::now();
    gateway_->send(to_reports({std::move(result)}, load(), last_told_).front(), Lane::frame);
  }

  Endpoint endpoint_;
  ConnectionPtr gateway_;
  OrderDecoder decoder_;
  HolderLoad load_;
  BrickLists told_;
  std::array<Time, kPriorities> free_at_{};
  Time last_told_;
  uint64_t bricks_read_ = 0;
};

}  // namespace

std::vector<std::string> start_free_holders(const SimWorld& world, const Authority& authority, int threads) {
  static std::deque<asio::io_context> loops;
  static std::deque<FreeHolder> holders;
  for (int n = 0; n < threads; ++n) loops.emplace_back(1);
  std::vector<std::string> addresses;
  for (const SimMachine& machine : world.machines) {
    const Credentials credentials = authority.issue({machine.name, Role::holder, "g" + std::to_string(machine.group)});
    const double speed = world.scenario.core_effort_per_s / machine.slowdown;
    addresses.push_back(holders.emplace_back(loops[addresses.size() % threads], credentials, machine, speed).listen());
  }
  for (asio::io_context& loop : loops) std::thread([&loop] { loop.run(); }).detach();
  return addresses;
}

}  // namespace dlvr
