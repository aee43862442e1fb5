#pragma once

#include <map>
#include <memory>

#include "keeper/context.h"

namespace dlvr {

// Puts one cube's blocks on holders until three in three groups have them. Puts that it no longer needs run on.
class Spreader : public std::enable_shared_from_this<Spreader> {
 public:
  // `seed` draws the substitutes for those of `wished` that fail or dawdle.
  Spreader(Context& context, wire::PutBlocks put, Attachment voxels, const Homes& wished, uint64_t seed);

  // Throws too_few_holders().
  Async<Homes> spread();

  // The holder has lost its copy since.
  void reject(HolderId holder);

 private:
  struct Put {
    enum State { under_way, stored, failed } state = under_way;
    Time since;
    bool is_under_way() const { return state == under_way; }
  };

  std::vector<Candidate> promising(Time now) const;
  void start(HolderId holder, Time now);
  static Async<> send(std::shared_ptr<Spreader> self, HolderId holder);

  Context& context_;
  wire::PutBlocks put_;
  Attachment voxels_;
  Homes wished_;
  uint64_t seed_;
  Time deadline_;
  std::map<HolderId, Put> puts_;
  std::vector<Candidate> stored_;
  int retries_left_ = kCopies;
  Signal changed_;
};

}  // namespace dlvr
