#include "gateway/sharing/recent_pictures.h"

namespace dlvr {

void RecentPictures::put(std::string key, std::shared_ptr<SharedPicture> picture, Time now) {
  Entry entry{std::move(key), std::move(picture), now};
  if (entry.bytes() > most_bytes_ / 2) return;
  bytes_ += entry.bytes();
  const auto added = entries_.insert(entries_.end(), std::move(entry));
  by_key_.emplace(added->key, added);
  while (bytes_ > most_bytes_) drop(entries_.begin());
}

std::shared_ptr<SharedPicture> RecentPictures::take(const std::string& key) {
  const auto found = by_key_.find(key);
  if (found == by_key_.end()) return nullptr;
  std::shared_ptr<SharedPicture> picture = found->second->picture;
  drop(found->second);
  return picture;
}

void RecentPictures::drop_old(Time now) {
  while (!entries_.empty() && entries_.front().used + kLongestKept < now) drop(entries_.begin());
}

void RecentPictures::drop(std::list<Entry>::iterator entry) {
  bytes_ -= entry->bytes();
  by_key_.erase(entry->key);
  entries_.erase(entry);
}

}  // namespace dlvr
