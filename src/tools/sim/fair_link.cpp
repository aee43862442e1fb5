#include "tools/sim/fair_link.h"

namespace dlvr {
namespace {

constexpr double kChunkSeconds = 0.002;

}  // namespace

void FairLink::carry(const void* flow, double bytes, std::function<void()> through) {
  double& end = flow_ends_[flow];
  end = std::max(end, served_);
  for (const double chunk = kChunkSeconds * bytes_per_s_; bytes > chunk; bytes -= chunk) {
    waiting_.emplace(end += chunk, Chunk{chunk});
  }
  waiting_.emplace(end += bytes, Chunk{bytes, std::move(through)});
  if (!busy_) serve();
}

void FairLink::serve() {
  busy_ = !waiting_.empty();
  if (!busy_) return;
  auto next = waiting_.extract(waiting_.begin());
  served_ = next.key();
  timeline_.after(next.mapped().bytes / bytes_per_s_, [this, through = std::move(next.mapped().through)] {
    if (through) through();
    serve();
  });
}

}  // namespace dlvr
