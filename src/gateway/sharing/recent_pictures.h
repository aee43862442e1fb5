// The best picture of each view that was lately asked for, within a bound on memory.
#pragma once

#include <list>
#include <unordered_map>

#include "gateway/sharing/shared_picture.h"

namespace dlvr {

class RecentPictures {
 public:
  static constexpr Duration kLongestKept = std::chrono::minutes(10);

  explicit RecentPictures(size_t most_bytes) : most_bytes_(most_bytes) {}

  // The key must not be there yet.
  void put(std::string key, std::shared_ptr<SharedPicture> picture, Time now);
  // Null if there is none.
  std::shared_ptr<SharedPicture> take(const std::string& key);
  void drop_old(Time now);
  size_t bytes() const { return bytes_; }

 private:
  struct Entry {
    std::string key;
    std::shared_ptr<SharedPicture> picture;
    Time used;

    size_t bytes() const { return key.size() + picture->bytes(); }
  };

  void drop(std::list<Entry>::iterator entry);

  const size_t most_bytes_;
  size_t bytes_ = 0;
  std::list<Entry> entries_;  // The oldest first.
  std::unordered_map<std::string_view, std::list<Entry>::iterator> by_key_;
};

}  // namespace dlvr
