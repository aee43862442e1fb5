#pragma once

#include <atomic>
#include <cstdint>
#include <cstdio>
#include <memory>
#include <string>
#include <string_view>

namespace dlvr {

// Keeps a run's messages in a nameless temporary file, to be checked once timing is over. Safe for many threads.
class Spool {
 public:
  struct Ticket {
    uint64_t offset = 0, size = 0;
  };

  // All three throw a std::system_error.
  Spool();
  Ticket put(std::string_view bytes);
  std::string get(const Ticket& ticket) const;

 private:
  std::unique_ptr<FILE, int (*)(FILE*)> file_;
  std::atomic<uint64_t> end_ = 0;
};

}  // namespace dlvr
