// Shares a fixed number of bytes among connections, first come first served. One host's connections get no more than
// `share_bytes`, and others overtake those that wait for that. No I/O.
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

    bool is_waiting() const { return granted_ != nullptr; }

    // Calls `granted` once all that was added fits, which may be now. One call may wait at a time.
    void when_granted(std::function<void()> granted);

   private:
    friend class Allowance;

    Allowance& allowance_;
    const std::string host_;
    size_t wanted_bytes_ = 0, granted_bytes_ = 0;
    std::function<void()> granted_;
  };

  Allowance(size_t bytes, size_t share_bytes) : share_bytes_(share_bytes), free_bytes_(bytes) {}

 private:
  void grant_waiting();
  void set_granted(Claim& claim, size_t bytes);
  bool is_within_share(const Claim& claim) const;

  const size_t share_bytes_;
  size_t free_bytes_;
  std::map<std::string, size_t> granted_bytes_;  // By host.
  std::list<Claim*> waiting_;
};

}  // namespace dlvr
