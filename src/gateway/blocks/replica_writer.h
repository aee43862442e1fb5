#pragma once

#include <map>
#include <memory>
#include <set>

#include "gateway/cluster/context.h"

namespace dlvr {

// Puts one cube's blocks on holders until three in three groups have them. Puts that it no longer needs run on.
class ReplicaWriter : public std::enable_shared_from_this<ReplicaWriter> {
 public:
  // Has a holder store them, and gives the room that it has left. It must own what it captures.
  using PutOn = std::function<Async<uint64_t>(HolderId)>;

  // Has a holder take them from one that has stored them, and gives the same.
  using TakeOn = std::function<Async<uint64_t>(HolderId taker, HolderId giver, std::stop_token)>;

  // `seed` draws the substitutes for those of `preferred` that fail, or that are live but store nothing for `patience`.
  ReplicaWriter(Context& context, PutOn put, size_t bytes, const Replicas& preferred, uint64_t seed,
                Duration patience = std::chrono::seconds(3));

  // Only one holder then gets a put, and the others take from it. Where that fails or stalls, they get puts too.
  void pass_on(TakeOn take) { take_ = std::move(take); }

  // From this gateway, if all goes well.
  size_t bytes_to_send() const { return take_ ? bytes_ : kCopies * bytes_; }

  // Throws too_few_holders().
  Async<Replicas> spread();

  // The holder has lost its copy since.
  void reject(HolderId holder);
  // Makes spread() throw.
  void give_up();

  // Gives the holders that have stored them so far, and calls `on_late` for each that yet does.
  std::vector<HolderId> abandon(std::function<void(HolderId)> on_late);

 private:
  struct Put {
    enum State { under_way, stored, failed } state = under_way;
    Time since;  // Of a put under way: when bulk last left for its holder, or it stored another put.
    Time began;
    size_t unsent_bytes = 0;
    std::optional<std::stop_source> taking;  // While it takes them from the giver.
    bool is_under_way() const { return state == under_way; }
  };

  void note_progress(Time now);
  std::vector<Candidate> promising(Time now) const;
  Duration patience() const;
  void start(const Replicas& replicas, Time now);
  void start(HolderId holder, Time now);
  Async<uint64_t> take_or_put(HolderId holder);
  static Async<> send(std::shared_ptr<ReplicaWriter> self, HolderId holder);

  Context& context_;
  PutOn put_;
  TakeOn take_;
  std::optional<HolderId> giver_;
  size_t bytes_;
  Replicas preferred_;
  uint64_t seed_;
  Duration patience_;
  Time moved_;  // When any of its puts last did.
  std::map<HolderId, Put> puts_;
  std::vector<Candidate> stored_;
  std::set<HolderId> ever_stored_;  // One that was rejected may only have failed to answer.
  std::function<void(HolderId)> on_late_;
  int retries_left_ = kCopies;
  bool is_given_up_ = false;
  Signal changed_;
};

}  // namespace dlvr
