#include "catalog/records/member_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog/records/keys.h"
#include "common/base/fault.h"

namespace dlvr {

constexpr Duration kPauseWhileUp = std::chrono::seconds(1), kPauseOtherwise = std::chrono::milliseconds(200);
constexpr Duration kAskingPatience = std::chrono::seconds(2);

namespace {

// A member whose disk hangs still tells its status, from memory.
Async<bool> keeps_up(MemberClient& member) {
  const auto read_any_key = std::make_shared<const std::string>(R"({"key": "AA=="})");
  try {
    co_await member.post("/v3/kv/range", read_any_key, Clock::now() + kAskingPatience);
    co_return true;
  } catch (const Fault&) {
    co_return false;
  }
}

}  // namespace

MemberWatch::MemberWatch(asio::io_context& loop, Catalog& catalog, const std::vector<std::string>& addresses,
                         const CredentialFiles& files, Link& link)
    : catalog_(catalog) {
  catalog.etcd().on_damaged([this](const std::string& address, MemberId id) {
    if (std::exchange(found_damaged_[address], id) == id) return;
    spdlog::error("catalog member {} is damaged: other members contradict it", address);
    states_[address] = "damaged";
  });
  for (const std::string& address : addresses) {
    states_[address] = "down";
    spawn(loop, keep_asking(address, std::make_unique<MemberClient>(address, files, link)));
  }
}

size_t MemberWatch::count_up() const {
  return std::ranges::count_if(states_, [](const auto& member) { return member.second == "up"; });
}

Time MemberWatch::ask_again() {
  wanted_since_ = Clock::now();
  wanted_.notify_all();
  return wanted_since_;
}

Async<> MemberWatch::await_answers(Time asked) {
  const auto is_old = [&](const auto& member) { return member.second == "up" && asked_at_[member.first] < asked; };
  while (std::ranges::any_of(states_, is_old)) co_await answered_.wait();
}

bool MemberWatch::is_on_record(const std::string& address) const {
  return catalog_.directory().damaged_members.contains(address);
}

Async<> MemberWatch::note_answer(std::string address, std::string answer, const char* state) {
  const MemberId id = etcd_json::member_of_answer(answer);
  const auto is_reported = [&] {
    return is_on_record(address) && catalog_.directory().damaged_members.at(address) == std::to_string(id);
  };
  const bool is_damaged = is_reported() || (found_damaged_.contains(address) && found_damaged_.at(address) == id);
  states_[address] = is_damaged ? "damaged" : state;
  const std::function report = [&](const Directory& /*directory*/, Txn& txn) {
    if (is_damaged && !is_reported()) txn.puts.push_back({keys::kDamaged + address, std::to_string(id)});
    if (is_on_record(address) && !is_reported() && !is_damaged) txn.deletes.push_back({keys::kDamaged + address});
  };
  if (!catalog_.is_up() || (!is_damaged && !is_on_record(address))) co_return;
  co_await catalog_.edit(report);
  // Its vote is as good as any other's, so it stays while the others lack a majority of their own.
  if (!is_damaged || count_up() <= states_.size() / 2) co_return;
  co_await catalog_.etcd().remove_member(address, id);
  spdlog::warn("catalog member {} has been removed. It joins afresh when it is started again", address);
}

Async<> MemberWatch::count_seats(MemberClient& member) {
  const auto request = std::make_shared<const std::string>("{}");
  try {
    const std::string answer = co_await member.post("/v3/cluster/member/list", request, Clock::now() + kAskingPatience);
    seats_ = etcd_json::voters_answer(answer);
  } catch (const Fault& fault) {
    spdlog::debug("counting the catalog's seats: {}", fault.what());
  }
}

Async<> MemberWatch::keep_asking(std::string address, std::unique_ptr<MemberClient> member) {
  const auto request = std::make_shared<const std::string>("{}");
  while (true) {
    const Time began = Clock::now();
    try {
      const std::string answer =
          co_await member->post("/v3/maintenance/status", request, Clock::now() + kAskingPatience);
      const bool votes = etcd_json::status_answer(answer);
      bool is_up = false;
      if (votes) is_up = co_await keeps_up(*member);
      co_await note_answer(address, answer, is_up ? "up" : votes ? "down" : "joining");
      const auto first_up = std::ranges::find_if(states_, [](const auto& entry) { return entry.second == "up"; });
      if (first_up != states_.end() && first_up->first == address) co_await count_seats(*member);
    } catch (const Fault&) {
      if (states_[address] != "damaged") states_[address] = is_on_record(address) ? "damaged" : "down";
    }
    asked_at_[address] = began;
    answered_.notify_all();
    if (states_[address] != "up") {
      co_await sleep_for(kPauseOtherwise);
    } else if (began >= wanted_since_) {
      co_await wanted_.wait(Clock::now() + kPauseWhileUp);
    }
  }
}

}  // namespace dlvr
