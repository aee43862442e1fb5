// The list of all holders, as each of them is sent it. A holder that has an earlier list gets only what has changed
// since, so that a join costs a few bytes for each holder, and not the whole list.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "common/protocol/evidence.pb.h"

namespace dlvr {

class HolderLists {
 public:
  static constexpr size_t kMostRemembered = 64;

  // Its digest is ignored.
  void set(const wire::HolderList& list);
  uint64_t digest() const { return versions_.empty() ? 0 : versions_.back().digest; }
  uint64_t names() const { return names_; }  // Its digest_of_names().

  // Adds what a holder lacks whose list has this digest.
  void add_to(wire::KeepDatasetNotes& request, uint64_t digest);

 private:
  struct Entry {
    std::string encoded;   // As a list of one. Encoded lists can be joined.
    uint64_t version = 0;  // In which it last changed.
  };
  struct Version {
    uint64_t number = 0, digest = 0;
  };

  uint64_t names_ = 0;
  std::map<std::string, Entry> entries_;           // By name.
  std::deque<Version> versions_;                   // The newest last.
  std::map<uint64_t, std::string> changes_since_;  // By version, or 0 for all. Each is encoded once for all holders.
};

}  // namespace dlvr
