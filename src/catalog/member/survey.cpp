#include "catalog/member/survey.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "catalog/member/disk.h"
#include "catalog/member/etcd.h"
#include "catalog/member/wal.h"
#include "catalog/records/member_client.h"
#include "common/base/fault.h"
#include "common/base/secret.h"
#include "common/net/endpoint.h"
#include "common/protocol/quorum.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPause = 50ms;
constexpr Duration kSelfReportPause = 500ms;
constexpr Duration kReportEvery = 10s;
constexpr Duration kRemovalPatience = 3s;

std::string describe(const std::optional<MemberDisk>& disk) {
  if (!disk) return "does not answer";
  switch (disk->kind) {
    case MemberDisk::empty:
      return "is empty";
    case MemberDisk::founding:
      return "is ready to found a catalog";
    case MemberDisk::intact:
      return fmt::format("has an intact disk of catalog {:x}, with a log up to term {}, entry {}", disk->cluster,
                         disk->log.term, disk->log.index);
    case MemberDisk::restored:
      return "is restored from snapshot " + disk->token.substr(0, 8);
    case MemberDisk::running:
      return "runs";
    case MemberDisk::copy:
      return fmt::format("has a copied disk of catalog {:x}, with a log up to term {}, entry {}", disk->cluster,
                         disk->log.term, disk->log.index);
    default:
      return "has a damaged disk";
  }
}

wire::MemberDisk to_wire(const MemberDisk& disk) {
  wire::MemberDisk message;
  message.set_kind(disk.kind);
  message.set_log_term(disk.log.term);
  message.set_log_index(disk.log.index);
  message.set_token(disk.token);
  message.set_cluster(disk.cluster);
  return message;
}

MemberDisk from_wire(const wire::MemberDisk& message) {
  return {static_cast<MemberDisk::Kind>(message.kind()),
          {message.log_term(), message.log_index()},
          message.token(),
          message.cluster()};
}

void note_told(MemberState& member, const MemberDisk& disk) {
  member.told = disk;
  member.intact_log = disk.kind == MemberDisk::intact ? disk.log : LogEnd{};
}

class Survey {
 public:
  Survey(const NodeConfig& config, Endpoint& endpoint, MemberDisk& disk)
      : config_(config), endpoint_(endpoint), disk_(disk), own_id_(member_in(etcd_dir(config))) {
    endpoint.router().serve<wire::AskMemberDisk, wire::MemberDisk>(
        Role::catalog, [this](auto ask) { return trade_disks(std::move(ask)); });
    endpoint.listen(own_peer_listen(config), Role::catalog);
    for (const EtcdMember& member : configured_members(config)) {
      if (member.name == config.name) continue;
      others_.push_back({member.name});
      is_unopened_.push_back(true);
      denies_vote_.push_back(false);
      has_judged_.push_back(own_id_ == 0);
      spawn(endpoint.loop(), keep_asking(member, others_.size() - 1));
      spawn(endpoint.loop(), keep_asking_etcd(member, others_.size() - 1));
      spawn(endpoint.loop(), keep_checking_authority(member));
    }
  }

  Async<StartTurn> run() {
    for (Time reported = Clock::now(); !quorum_; co_await sleep_for(kPause)) {
      let_pass(kPause);  // Not the clock's time: while this member stalls, it gives the others no chance to answer.
      if (disk_.kind == MemberDisk::restored) disk_.token = restoring_token(disk_, others_);
      if (is_removed_) disk_.kind = MemberDisk::damaged;
      switch (next_start_step(config_.name, disk_, others_, waited_)) {
        case StartStep::agree_to_found:
          agree_to_found(etcd_dir(config_), founding_token(others_).value_or(fmt::format("{:x}", random_id())));
          disk_ = inspect_disk(etcd_dir(config_));
          continue;
        case StartStep::start:
          if (may_hear_of_removal()) break;
          if (disk_.kind == MemberDisk::intact) co_return StartTurn{.is_cold = true};
          spdlog::warn("too few members have an intact disk, and this one's copy is among the newest");
          stamp_disk(etcd_dir(config_));
          disk_.kind = MemberDisk::intact;
          co_return StartTurn{.is_cold = true};
        case StartStep::found:
        case StartStep::unpack:
          co_return StartTurn{};
        case StartStep::wait:
          break;
      }
      if (Clock::now() - reported < kReportEvery) continue;
      reported = Clock::now();
      report();
      if (disk_.kind != MemberDisk::damaged || is_removed_) continue;
      disk_ = inspect_disk(etcd_dir(config_));  // Whatever stopped etcd may have passed.
      co_return StartTurn{};
    }
    co_return StartTurn{quorum_};
  }

 private:
  // A removed member that took the majority's last place would stop at once, and take it again at each start.
  bool may_hear_of_removal() const {
    size_t running = 0, unheard = 0;
    for (size_t i = 0; i < others_.size(); ++i) {
      if (!others_[i].disk || others_[i].disk->kind != MemberDisk::running) continue;
      ++running;
      if (!has_judged_[i]) ++unheard;
    }
    return running + 1 >= majority_of(others_.size() + 1) && unheard > 0 && waited_ < kRemovalPatience;
  }

  void let_pass(Duration time) {
    if (could_make_majority(disk_, others_)) waited_ += time;
    for (size_t i = 0; i < others_.size(); ++i) {
      MemberState& other = others_[i];
      const bool is_starting = other.disk && is_unopened_[i];
      other.silent = other.disk ? Duration{} : other.silent + time;
      other.without_vote = denies_vote_[i] ? other.without_vote + time : Duration{};
      other.since_starting = is_starting ? Duration{} : other.since_starting + time;
    }
  }

  void report() const {
    std::string others;
    for (const MemberState& other : others_) others += fmt::format("; {} {}", other.name, describe(other.disk));
    spdlog::warn("waiting for a quorum: this member {}{}", describe(disk_), others);
  }

  Async<Parcel<wire::MemberDisk>> trade_disks(Incoming<wire::AskMemberDisk> ask) {
    const auto caller = std::ranges::find(others_, ask.from->peer().name, &MemberState::name);
    if (caller != others_.end()) note_told(*caller, from_wire(ask.message.own()));
    Parcel<wire::MemberDisk> reply{to_wire(disk_)};
    co_return reply;
  }

  Async<std::optional<MemberDisk>> ask_disk(const EtcdMember& member) {
    try {
      const auto peer =
          co_await endpoint_.dial_shared(member.peer_address, Role::catalog, member.name, kMemberPatience);
      wire::AskMemberDisk ask;
      *ask.mutable_own() = to_wire(disk_);
      const auto reply = co_await peer->call<wire::MemberDisk>(ask, Lane::control, kMemberPatience);
      co_return from_wire(reply.message);
    } catch (const Fault&) {
      co_return std::nullopt;
    }
  }

  // Joining sooner would give gateways a majority to hear while a cold start is unmarked: see cold_start.h.
  Async<> note_serving(EtcdMember member, uint64_t cluster) {
    const std::optional<size_t> voters = co_await voters_if_open(config_, member.client_address);
    if (!voters) co_return;
    if (!serving_.contains(member.name)) {
      const bool follows = co_await follows_log(config_, member.client_address);
      if (!follows) co_return;
      serving_.insert(member.name);
    }
    if (serving_.size() < majority_of(*voters)) co_return;
    const std::optional<CatalogVersion> version = co_await ask_version(config_, member.client_address);
    if (version) quorum_ = {member.client_address, cluster, *version};
  }

  // Each member is asked at its own pace, so that a slow one, or a slow name, holds up no other.
  Async<> keep_asking(EtcdMember member, size_t index) {
    for (;; co_await sleep_for(kPause)) {
      // The client port first: etcd may leave a question on its peer port unanswered while it opens its files.
      const bool runs = co_await is_listening(member.client_address);
      if (runs) {
        others_[index].disk = {MemberDisk::running};
        if (others_[index].intact_log > disk_.log) {
          const bool is_open = co_await has_opened(config_, member.peer_address);
          is_unopened_[index] = !is_open;
        }
        const std::optional<uint64_t> cluster = co_await cluster_with_quorum(config_, member.client_address);
        if (cluster) co_await note_serving(member, *cluster);
      } else {
        const std::optional<MemberDisk> disk = co_await ask_disk(member);
        others_[index].disk = disk;
        is_unopened_[index] = true;
        if (disk) note_told(others_[index], *disk);
      }
    }
  }

  Async<> keep_asking_etcd(EtcdMember member, size_t index) {
    MemberState& other = others_[index];
    for (;; co_await sleep_for(kPause)) {
      std::optional<SelfReport> report;
      if (other.disk && other.disk->kind == MemberDisk::running) report = co_await ask_self_report(config_, member);
      denies_vote_[index] = report && !report->votes;
      if (!report) continue;
      other.told.kind = MemberDisk::running;
      other.told.cluster = report->cluster;
      if (own_id_ != 0) {
        const bool is_removed = co_await says_removed(config_, member.peer_address, disk_.cluster, own_id_);
        if (is_removed && !std::exchange(is_removed_, true)) spdlog::warn("the others have removed this disk's member");
        has_judged_[index] = true;
      }
      co_await sleep_for(kSelfReportPause);
    }
  }

  Async<> keep_checking_authority(EtcdMember member) const {
    for (;; co_await sleep_for(kReportEvery)) {
      const bool is_foreign = co_await has_other_authority(config_, member.peer_address);
      if (is_foreign) spdlog::warn("{} {}", member.name, MemberClient::kOtherAuthority);
    }
  }

  const NodeConfig& config_;
  Endpoint& endpoint_;
  MemberDisk& disk_;
  const uint64_t own_id_;  // 0 if the disk has no log.
  std::vector<MemberState> others_;
  std::vector<bool> is_unopened_;  // For each of the others: its etcd has not been seen to open its files.
  std::vector<bool> denies_vote_;
  std::vector<bool> has_judged_;  // It has been asked whether this member is removed.
  bool is_removed_ = false;
  Duration waited_{};
  std::set<std::string> serving_;
  std::optional<ServingMember> quorum_;
};

}  // namespace

StartTurn wait_for_quorum_or_turn(const NodeConfig& config, MemberDisk& disk) {
  asio::io_context loop;
  Endpoint endpoint(loop, CredentialFiles::of_catalog(config.keys_dir).load());
  Survey survey(config, endpoint, disk);
  return run_until_done(loop, survey.run());
}

}  // namespace dlvr
