#include "tools/ingest/progress_line.h"

#include <fmt/core.h>
#include <unistd.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTerminalInterval = 200ms, kLogInterval = 10s;
constexpr const char* kEraseLine = "\r\x1b[K";

std::string counts(const UploadProgress& progress) {
  return fmt::format("timestep {}: {} of {} blocks saved{}", progress.timestep, progress.found + progress.saved,
                     progress.total, progress.found > 0 ? fmt::format(" ({} of them earlier)", progress.found) : "");
}

}  // namespace

ProgressLine::ProgressLine(const Geometry& geometry)
    : block_bytes_(sizeof(float) * static_cast<double>(IndexBox{{}, geometry.shape}.count()) / geometry.block_count()),
      terminal_(isatty(STDERR_FILENO) == 1),
      started_(Clock::now()),
      shown_(started_) {}

void ProgressLine::show(const UploadProgress& progress) {
  const size_t done = progress.found + progress.saved;
  if (done == 0 || done == progress.total) return;
  const double blocks_per_s = static_cast<double>(done) / to_seconds(Clock::now() - started_);
  show_if_due(fmt::format("{}, {:.0f} MB/s, {:.0f} s left", counts(progress), blocks_per_s * block_bytes_ / 1e6,
                          static_cast<double>(progress.total - done) / blocks_per_s));
}

void ProgressLine::show(const CoarseCopies& copies) {
  show_if_due(fmt::format("coarse copies: {} of {} made", copies.built, copies.wanted));
}

void ProgressLine::show_if_due(const std::string& text) {
  if (Clock::now() - shown_ < (terminal_ ? kTerminalInterval : kLogInterval)) return;
  shown_ = Clock::now();
  fmt::print(stderr, "{}{}{}", terminal_ ? kEraseLine : "", text, terminal_ ? "" : "\n");
}

void ProgressLine::finish(const UploadProgress& progress) {
  say(fmt::format("{}, in {:.1f} s", counts(progress), to_seconds(Clock::now() - started_)));
  started_ = shown_ = Clock::now();
}

void ProgressLine::erase() const { fmt::print(stderr, "{}", terminal_ ? kEraseLine : ""); }

void ProgressLine::say(const std::string& text) const {
  fmt::print(stderr, "{}{}\n", terminal_ ? kEraseLine : "", text);
}

}  // namespace dlvr
