// Shares a fixed number of bytes among connections, first come first served. A writer who holds some gets more
// only up to three times what that leaves for others, and on one host only up to as much. Others overtake those that
// wait for their share. No I/O.
#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <map>
#include <string>

namespace dlvr {

class Allowance {
 public:
  // One connection's part. It must be cleared before its allowance is destroyed.
  class Claim {
   public:
    Claim(Allowance& allowance, std::string host) : allowance_(allowance), host_(std::move(host)) {}
    Claim(const Claim&) = delete;

    void add(size_t bytes) { wanted_bytes_ += bytes; }
    void remove(size_t bytes);
    // Gives up everything, and any wait.
    void clear();

    // Until then, only its host limits it.
    void belongs_to(const std::string& writer);
    const std::string& writer() const { return writer_; }

    bool is_waiting() const { return granted_ != nullptr; }

    // Calls `granted` once all that was added fits, which may be now. One call may wait at a time.
    void when_granted(std::function<void()> granted);

   private:
    friend class Allowance;

    Allowance& allowance_;
    const std::string host_;
    std::string writer_;
    size_t wanted_bytes_ = 0, granted_bytes_ = 0;
    std::function<void()> granted_;
  };

  explicit Allowance(size_t bytes) : free_bytes_(bytes) {}

 private:
  void grant_waiting();
  void set_granted(Claim& claim, size_t bytes);
  bool is_within_share(const Claim& claim) const;

  size_t free_bytes_;
  // By writer and host, with each writer's total under the empty host.
  std::map<std::pair<std::string, std::string>, size_t> granted_bytes_;
  std::list<Claim*> waiting_;
};

}  // namespace dlvr
