#include "gateway/delivery/encoder_model.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace dlvr {
namespace {

constexpr double kLeastPixels = 1e5, kPixelsPerRow = 30;
constexpr double kMemorySeconds = 1;
// The usual pace counts as so many recent megapixels, so that one stall is not taken for the pace.
constexpr double kUsualWork = 3;
constexpr double kUsualRise = 0.02;

}  // namespace

double EncoderModel::work_of(double pixels, size_t blocks) {
  return std::max(pixels + kPixelsPerRow * static_cast<double>(blocks), kLeastPixels) / 1e6;
}

void EncoderModel::begin(FrameId frame, double work, Time due, Time now) { jobs_[frame] = {work, due, now}; }

Duration EncoderModel::end(FrameId frame, Time now) {
  const auto [work, due, begun] = jobs_.at(frame);
  cancel(frame);
  const bool was_alone = begun >= last_ended_ && jobs_.empty();
  const Duration own = now - std::max(begun, std::exchange(last_ended_, now));
  recent_s_ += to_seconds(own);
  recent_work_ += work;
  if (const double pace_s = to_seconds(own) / work; was_alone)
    usual_s_ = std::min(std::lerp(usual_s_, std::min(pace_s, 4 * usual_s_), kUsualRise), (usual_s_ + pace_s) / 2);
  return own;
}

void EncoderModel::cancel(FrameId frame) { jobs_.erase(frame); }

Duration EncoderModel::wait(Time due) const {
  double all = 0, largest = 0;
  for (const auto& [frame, job] : jobs_) {
    if (job.due <= due) all += job.work, largest = std::max(largest, job.work);
  }
  return time_for(all - largest);
}

void EncoderModel::fade(Duration elapsed) {
  const double kept = std::exp(-to_seconds(elapsed) / kMemorySeconds);
  recent_s_ *= kept;
  recent_work_ *= kept;
}

Duration EncoderModel::time_for(double work) const {
  return from_seconds(work * (recent_s_ + kUsualWork * usual_s_) / (recent_work_ + kUsualWork));
}

}  // namespace dlvr
