#include "quorum/rejoin.h"

#include <nlohmann/json.hpp>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <thread>

#include "base/fault.h"
#include "quorum/etcd.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPause = 200ms;

// A member as the quorum knows it.
struct Seat {
  std::string id, name, peer_url;
  bool learner = false;
};

class Rejoin {
 public:
  Rejoin(const NodeConfig& config, std::string address)
      : config_(config), address_(std::move(address)), own_url_(own_member(config).peer_url()) {}

  void run() {
    if (const auto old = own_seat()) member({"remove", old->id});
    std::filesystem::remove_all(etcd_dir(config_));
    wait_until_no_learner();
    member({"add", config_.name, "--learner", "--peer-urls=" + own_url_});
    Child learner(etcd_command(config_, seated_members(), ClusterState::existing));
    while (!try_promotion()) {
      if (!learner.is_running())
        throw Fault(FaultKind::unavailable, "learner_stopped", "etcd stopped while catching up");
      std::this_thread::sleep_for(kPause);
    }
  }

 private:
  std::string member(CommandLine arguments) const {
    arguments.insert(arguments.begin(), "member");
    return etcdctl(config_, address_, arguments);
  }

  std::vector<Seat> seats() const {
    const auto list = nlohmann::json::parse(member({"list", "--write-out=json"}));
    std::vector<Seat> seats;
    for (const auto& seat : list.at("members")) {
      seats.push_back({fmt::format("{:x}", seat.at("ID").get<uint64_t>()), seat.value("name", ""),
                       seat.at("peerURLs").at(0), seat.value("isLearner", false)});
    }
    return seats;
  }

  // By name too, so that a member can move to another machine.
  std::optional<Seat> own_seat() const {
    for (const Seat& seat : seats()) {
      if (seat.peer_url == own_url_ || seat.name == config_.name) return seat;
    }
    return std::nullopt;
  }

  std::vector<EtcdMember> seated_members() const {
    std::vector<EtcdMember> members;
    for (const Seat& seat : seats()) {
      const std::string address = seat.peer_url.substr(seat.peer_url.rfind('/') + 1);
      members.push_back({seat.peer_url == own_url_ ? config_.name : seat.id, address});
    }
    return members;
  }

  // etcd allows one learner at a time. One that takes too long may have died, and is removed, which is always safe. The
  // patience doubles each time, so that two slow learners cannot remove each other for ever.
  void wait_until_no_learner() const {
    static Duration patience = 15s;
    for (const Time began = Clock::now();; std::this_thread::sleep_for(kPause)) {
      const std::vector<Seat> all = seats();
      const auto learner = std::ranges::find_if(all, &Seat::learner);
      if (learner == all.end()) return;
      if (Clock::now() - began < patience) continue;
      patience *= 2;
      member({"remove", learner->id});
      return;
    }
  }

  bool try_promotion() const {
    const auto seat = own_seat();
    if (!seat) throw Fault(FaultKind::unavailable, "learner_removed", "another member took the learner's place");
    if (!seat->learner) return true;
    if (seat->name.empty()) return false;  // It has not yet announced itself.
    try {
      member({"promote", seat->id});
      return true;
    } catch (const Fault& not_caught_up) {
      spdlog::debug("{}", not_caught_up.what());
      return false;
    }
  }

  const NodeConfig& config_;
  std::string address_, own_url_;
};

}  // namespace

void rejoin_afresh(const NodeConfig& config, const std::string& client_address) {
  Rejoin(config, client_address).run();
}

}  // namespace dlvr
