#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>

#include "common/base/fault.h"
#include "gateway/api/limits.h"

namespace dlvr {

// Adds to a total for as long as it lives.
class Tally {
 public:
  Tally() = default;
  explicit Tally(size_t& total, size_t amount = 1) : total_(&total), amount_(amount) { total += amount; }
  Tally(Tally&& other) noexcept { *this = std::move(other); }
  Tally& operator=(Tally&& other) noexcept {
    std::swap(total_, other.total_);
    std::swap(amount_, other.amount_);
    return *this;
  }
  ~Tally() {
    if (total_) *total_ -= amount_;
  }

 private:
  size_t* total_ = nullptr;
  size_t amount_ = 0;
};

// The per-user limits. Calls throw an over_limit Fault past their limit. A user is the hash of a token, so what a
// revoked token has open does not count against its successor. The empty user has no limits.
class Quotas {
 public:
  [[nodiscard]] Tally open_connection(const std::string& user);
  [[nodiscard]] Tally open_stream(const std::string& user);
  // For an answer, until it has been written. This limit holds for the empty user too.
  [[nodiscard]] Tally hold_unread(const std::string& user, size_t bytes);
  void count_frame(const std::string& user, Time now);
  void count_filler(const std::string& user, size_t bytes, Time now);

  // These two bound what a user costs the gateway's loop. They never throw.
  struct Charge {
    std::optional<Fault> refusal;  // If the user was past a rate already.
    Time read_on_at;               // Nothing more should be read on this connection until then.
  };
  Charge count_call(const std::string& user, size_t bytes, Time now);
  void count_bytes(const std::string& user, size_t bytes, Time now);

 private:
  struct Use {
    size_t connections = 0, streams = 0, unread_bytes = 0;
    Time calls_paid_until, frames_paid_until, filler_paid_until, bytes_paid_until;
  };

  std::map<std::string, Use> by_user_;
};

}  // namespace dlvr
