// Which holders are part-time, and how long each is waited for. No I/O. journal/part-time-holders.md has the reasons.
#pragma once

#include <vector>

#include "common/base/time.h"
#include "common/protocol/catalog.pb.h"

namespace dlvr {

struct GracePeriods {
  Duration usual, part_time;
};

// What a holder's record says of its comings and goings. An absence counts for thirty times its length, and for three
// weeks at most. So nights and weekends add up, and a slow reboot is forgotten within a day.
class Attendance {
 public:
  Attendance() = default;
  explicit Attendance(const record::Holder& holder);

  // Its owner says so, or two absences count.
  bool is_part_time(int64_t now_unix_ms) const;

  // How long it may be absent before its copies are made again. It grows with each return, so that the second night is
  // waited out, and a weekend after three nights.
  Duration grace(int64_t now_unix_ms, const GracePeriods& periods) const;

 private:
  struct Absence {
    int64_t length_ms, counts_until_unix_ms;
  };

  bool declared_ = false;
  std::vector<Absence> absences_;
};

// A shorter absence, such as a restart, says nothing about a holder's habits.
Duration shortest_telling_absence(const GracePeriods& periods);

// Keeps the latest few.
void add_absence(record::Holder& holder, Duration length, int64_t ended_unix_ms);

}  // namespace dlvr
