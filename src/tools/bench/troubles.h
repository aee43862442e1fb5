// Seeded stragglers and churn. It does no I/O, so a simulator can replay it too.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace dlvr {

constexpr double kStragglerFactor = 10;

struct Trouble {
  enum class Kind { slow, recover, kill, restart };

  double at_ms = 0;
  Kind kind = Kind::slow;
  size_t holder = 0;
};

struct TroubleOptions {
  size_t stragglers = 0;  // So many holders are slow at any moment. Each slowness moves on after 3 to 8 s.
  bool churn = false;     // About every 3 s a holder is killed or restarted, with at most two down at once.
};

// In the order of time. All is undone at the end. Throws a Fault if there are too few holders.
std::vector<Trouble> plan_troubles(const TroubleOptions& options, size_t holders, double seconds, uint64_t seed);

}  // namespace dlvr
