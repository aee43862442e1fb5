#include "holder/drawing/task_renderer.h"

#include <spdlog/spdlog.h>

#include <optional>

#include "common/base/fault.h"
#include "common/volume/effort.h"
#include "image/composite/codec.h"
#include "image/render/scene_stack.h"

namespace dlvr {
namespace {

constexpr size_t kOpticsKept = 24;

double draw_and_pack(const SceneStack& caster, const Allowances& allowances, int index, const Job& job,
                     std::string& packed, const Pause& pause = {}) {
  thread_local Stripe stripe;
  const double effort = caster.draw(index, job.cancelled, stripe, pause);
  if (job.cancelled || stripe.quads.empty()) return effort;
  const bool thrifty = job.task.thrifty;
  pack_stripe(stripe, thrifty ? Packing::thrifty : Packing::quick, allowances.of(stripe), packed);
  return effort + (thrifty ? kEffortPerThriftyPixel : kEffortPerPixel) * kQuadPixels * stripe.quads.size();
}

// One block of smooth waves, seen from a corner.
struct ProbeScene {
  static constexpr int kSide = 32, kPixels = 64;

  static Subject make_subject() {
    const Transfer transfer{Scale::linear, kSide, {{-3, {0, 0, 1}, 0.1}, {0, {0, 1, 0}, 1}, {3, {1, 0, 0}, 0.5}}};
    const Camera camera{{{90, 60, 70}}, {{16, 16, 16}}, {{0, 0, 1}}};
    return {{}, {{kSide, kSide, kSide}, kSide}, {kPixels, kPixels, camera, transfer}};
  }

  static Scene make_scene(const Geometry& geometry) {
    Voxels voxels{0, geometry.voxels_of(geometry.grid()), {}};
    std::array<float, kSide> wave{};
    for (int n = 0; n < kSide; ++n) wave[n] = std::sin(0.7F * n);
    for (const float z : wave) {
      for (const float y : wave) {
        for (const float x : wave) voxels.values.push_back(x + y + z);
      }
    }
    return {geometry.grid(), {make_brick(geometry, voxels)}};
  }

  Job job{.subject = std::make_shared<const Subject>(make_subject())};
  const Subject& subject = *job.subject;
  const std::array<TreeRange, 1> whole{{{subject.geometry.grid()}}};
  SceneStack caster{
      subject.geometry, subject.view, make_optics(subject.view.transfer), whole, {make_scene(subject.geometry)}};
  Allowances allowances{subject.geometry, subject.view, subject.geometry.grid()};
};

}  // namespace

struct TaskRenderer::Workspace {
  std::atomic<size_t> next_fetch = 0;
  std::once_flag prepared;
  std::optional<SceneStack> caster;
  std::optional<ResultKind> failure;  // Why there is no caster.
};

TaskRenderer::Workspace& TaskRenderer::workspace_of(Job& job) {
  const std::scoped_lock lock(mutex_);
  if (!job.workspace) job.workspace = std::make_shared<Workspace>();
  return *static_cast<Workspace*>(job.workspace.get());
}

std::shared_ptr<const Optics> TaskRenderer::optics_for(const Transfer& transfer) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [known, optics] : recent_optics_) {
    if (known == transfer) return optics;
  }
  if (recent_optics_.size() == kOpticsKept) recent_optics_.pop_back();
  return recent_optics_.emplace_front(transfer, make_optics(transfer)).second;
}

double TaskRenderer::prepare(Slice& slice) {
  Job& job = *slice.job;
  if (job.cancelled) return 0;
  Workspace& workspace = workspace_of(job);
  for (size_t n = 0; !job.cancelled && (n = workspace.next_fetch++) < job.fetches.size();)
    bricks_.decode_ahead(job, job.fetches[n]);
  if (job.cancelled) return 0;
  std::optional waiting_since = Clock::now();
  std::call_once(workspace.prepared, [&] {
    waiting_since.reset();
    const Subject& subject = *job.subject;
    try {
      std::vector<Scene> scenes = bricks_.scenes_for(job);
      for (Scene& scene : scenes) scene.layers = job.task.ids.empty() ? 0 : job.task.layers;
      workspace.caster.emplace(subject.geometry, subject.view, optics_for(subject.view.transfer), job.task.scenes,
                               std::move(scenes));
    } catch (const Fault& fault) {
      spdlog::debug("cannot draw: {}", fault.what());
      workspace.failure = failure_of(fault);
    }
  });
  slice.failure = workspace.failure;
  return waiting_since ? to_seconds(Clock::now() - *waiting_since) : 0;
}

void TaskRenderer::draw(Slice& slice, const Pause& pause) {
  Job& job = *slice.job;
  if (job.cancelled || slice.failure) return;
  const SceneStack& caster = *workspace_of(job).caster;
  const auto scenes = job.task.ids.empty() ? std::span(job.task.scenes) : std::span<TreeRange>();
  const Allowances allowances(job.subject->geometry, job.subject->view, scenes, job.task.layers);
  for (int index = job.task.first_stripe; index < job.task.end_stripe && !job.cancelled; ++index) {
    if (slice.stripes & stripe_bit(index)) draw_and_pack(caster, allowances, index, job, slice.packed, pause);
  }
  // The next slice of the turn can then read into the same memory.
  if (slice.stripes == job.task.stripes) job.workspace.reset();
}

double TaskRenderer::probe() {
  static const ProbeScene scene;
  std::string packed;
  double effort = 0;
  for (int index = 0; index < stripe_count(ProbeScene::kPixels); ++index) {
    effort += draw_and_pack(scene.caster, scene.allowances, index, scene.job, packed);
  }
  return effort;
}

}  // namespace dlvr
