#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

namespace dlvr {

// The connections that have shown no token yet. Where there is no room for a new one, the oldest gives way, so that
// those who have no token cannot keep users out. No I/O.
class AnonymousConnections {
 public:
  // The connection counts for as long as this lives.
  using Slot = std::shared_ptr<void>;

  [[nodiscard]] Slot admit(const std::string& address, bool gateway_is_full, std::function<void()> hang_up);

 private:
  struct Entry {
    std::string address;
    std::function<void()> hang_up;
  };

  void drop(uint64_t number);
  void forget(uint64_t number);

  std::map<uint64_t, Entry> by_number_;  // Oldest first.
  std::map<std::string, std::set<uint64_t>> by_address_;
  uint64_t last_number_ = 0;
};

}  // namespace dlvr
