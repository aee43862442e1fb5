#include "catalog/member/rejoin.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "catalog/member/disk.h"
#include "catalog/member/etcd.h"
#include "catalog/member/seats.h"
#include "catalog/member/wal.h"
#include "common/base/fault.h"
#include "common/base/text_file.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr Duration kPause = 200ms;
constexpr Duration kDeadLearnerAfter = 15s;

class Rejoin {
 public:
  Rejoin(const NodeConfig& config, std::string address)
      : config_(config), seats_(config, std::move(address)), own_url_(own_member(config).peer_url()) {}

  void run() {
    leave();
    set_disk_aside(config_);
    std::filesystem::remove_all(learner_dir(config_));
    wait_until_no_learner();
    make_room();
    const json added = seats_.call("add", {{"peerURLs", json::array({own_url_})}, {"isLearner", true}});
    const std::string id = added.at("member").at("ID");
    // Left to itself, etcd would look up every member's name, and take its id from any that answers, however stale.
    begin_log(learner_dir(config_), cluster_of_answer(added), std::stoull(id));
    learn_until_promoted(id);
    note_etcd(learner_dir(config_));
    stamp_disk(learner_dir(config_));
    std::filesystem::rename(learner_dir(config_), etcd_dir(config_));
    sync_folder(etcd_dir(config_));
  }

  void update_address() const {
    const std::vector<Seat> all = seats_.list();
    if (std::ranges::count(all, own_url_, &Seat::peer_url) > 0) return;
    const auto own = std::ranges::find(all, std::to_string(member_in(etcd_dir(config_))), &Seat::id);
    if (own == all.end()) return;
    require_stopped(*own);
    spdlog::info("this member has moved from {}", own->peer_address());
    seats_.call("update", {{"ID", own->id}, {"peerURLs", json::array({own_url_})}});
  }

  bool promote_if_learner() const {
    try {
      const std::optional<Seat> own = own_seat(seats_.list());
      if (own && own->learner) seats_.call("promote", {{"ID", own->id}});
      return true;
    } catch (const Fault&) {
      return false;
    }
  }

 private:
  // By name too, so that a member can move to another machine. But a seat at another member's address is that one's.
  std::optional<Seat> own_seat(const std::vector<Seat>& all) const {
    if (const auto here = std::ranges::find(all, own_url_, &Seat::peer_url); here != all.end()) return *here;
    for (const Seat& seat : all) {
      if (seat.name == config_.name && seats_.is_unlisted(seat)) return seat;
    }
    return std::nullopt;
  }

  static Fault name_in_use(const Seat& seat, const char* advice) {
    return {FaultKind::conflict, "name_in_use",
            fmt::format("the catalog has {} at {}. To move it here, {}", seat.name, seat.peer_address(), advice)};
  }

  static void require_stopped(const Seat& elsewhere) {
    if (wait_for(is_listening(elsewhere.peer_address()))) throw name_in_use(elsewhere, "stop that one");
  }

  // The machine that a member has moved from may be switched on again, and the two would evict each other for ever.
  void require_no_namesake(const Seat& seat) const {
    if (seat.peer_url == own_url_) return;
    require_stopped(seat);
    if (inspect_disk(etcd_dir(config_)).kind == MemberDisk::intact && !is_issued_anew(config_)) {
      throw name_in_use(seat, "renew and install, or empty this data_dir");
    }
  }

  // The voters stay a majority of all members. Otherwise something that stops every etcd in turn would leave just one.
  void leave() const {
    const std::vector<Seat> all = seats_.list();
    const auto old = own_seat(all);
    if (!old) return;
    require_no_namesake(*old);
    const size_t voters = std::ranges::count(all, false, &Seat::learner);
    if (!old->learner && voters <= majority_of(config_.catalog.peers.size())) {
      throw Fault(FaultKind::unavailable, "too_few_voters", "another member must rejoin before this one leaves");
    }
    seats_.call("remove", {{"ID", old->id}});
  }

  // The seat that this member has moved from may have another name, or none.
  void make_room() const {
    if (seats_.reduce_to(config_.catalog.peers.size() - 1)) return;
    throw Fault(FaultKind::conflict, "no_seat",
                "every seat is taken, one by a machine that is not in this config. If the member has been moved "
                "there, switch this machine off. Otherwise switch that one off, renew, and install here");
  }

  // etcd allows one learner at a time. One that runs is waited for, however slow. One that has died is removed.
  void wait_until_no_learner() const {
    std::string watched;
    for (Time last_seen;; std::this_thread::sleep_for(kPause)) {
      const std::vector<Seat> all = seats_.list();
      const auto learner = std::ranges::find_if(all, &Seat::learner);
      if (learner == all.end()) return;
      const bool is_new = std::exchange(watched, learner->id) != learner->id;
      if (is_new || wait_for(is_listening(learner->peer_address()))) last_seen = Clock::now();
      if (Clock::now() - last_seen > kDeadLearnerAfter) seats_.call("remove", {{"ID", learner->id}});
    }
  }

  void learn_until_promoted(const std::string& id) {
    Child learner(etcd_command(config_, learner_dir(config_), configured_members(config_)));
    while (!try_promotion(id)) {
      if (!learner.is_running())
        throw Fault(FaultKind::unavailable, "learner_stopped", "etcd stopped while catching up");
      std::this_thread::sleep_for(kPause);
    }
  }

  // If the member that is asked fails, the next one is asked, so that a long catching up is not undone.
  bool try_promotion(const std::string& id) {
    try {
      const std::vector<Seat> all = seats_.list();
      const auto seat = std::ranges::find(all, id, &Seat::id);
      if (seat != all.end() && !seat->name.empty()) {  // The learner has announced itself.
        if (seat->learner) seats_.call("promote", {{"ID", id}});
        return true;
      }
    } catch (const Fault& fault) {
      spdlog::debug("{}", fault.what());
      seats_.ask_another_member();
    }
    return false;
  }

  const NodeConfig& config_;
  Seats seats_;
  std::string own_url_;
};

}  // namespace

void rejoin_afresh(const NodeConfig& config, const std::string& client_address) {
  Rejoin(config, client_address).run();
}

void update_seats(const NodeConfig& config, const std::string& client_address) {
  Rejoin(config, client_address).update_address();
  Seats(config, client_address).reduce_to(config.catalog.peers.size());
}

bool promote_if_learner(const NodeConfig& config, const std::string& client_address) {
  return Rejoin(config, client_address).promote_if_learner();
}

}  // namespace dlvr
