// Shares a fixed number of bytes among connections, first come first served. No I/O.
#pragma once

#include <cstddef>
#include <functional>
#include <list>

namespace dlvr {

class Allowance {
 public:
  // One connection's part. It must be cleared before its allowance is destroyed.
  class Claim {
   public:
    explicit Claim(Allowance& allowance) : allowance_(allowance) {}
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
    size_t wanted_bytes_ = 0, granted_bytes_ = 0;
    std::function<void()> granted_;
  };

  explicit Allowance(size_t bytes) : free_bytes_(bytes) {}

 private:
  void grant_waiting();

  size_t free_bytes_;
  std::list<Claim*> waiting_;
};

}  // namespace dlvr
