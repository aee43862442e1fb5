#include "catalog/member_watch.h"

#include <algorithm>

#include "base/fault.h"
#include "catalog/etcd_json.h"

namespace dlvr {

constexpr Duration kPauseWhileUp = std::chrono::seconds(1), kPauseOtherwise = std::chrono::milliseconds(200);
constexpr Duration kAskingPatience = std::chrono::seconds(2);

MemberWatch::MemberWatch(asio::io_context& loop, const std::vector<std::string>& addresses,
                         const CredentialFiles& files, Link& link) {
  for (const std::string& address : addresses) {
    states_[address] = "down";
    spawn(loop, keep_asking(address, std::make_unique<MemberClient>(address, files, link)));
  }
}

size_t MemberWatch::count_up() const {
  return std::ranges::count_if(states_, [](const auto& member) { return member.second == "up"; });
}

Async<> MemberWatch::keep_asking(std::string address, std::unique_ptr<MemberClient> member) {
  const auto request = std::make_shared<const std::string>("{}");
  while (true) {
    try {
      const std::string answer =
          co_await member->post("/v3/maintenance/status", request, Clock::now() + kAskingPatience);
      states_[address] = etcd_json::status_answer(answer) ? "up" : "joining";
    } catch (const Fault&) {
      states_[address] = "down";
    }
    const Duration pause = states_[address] == "up" ? kPauseWhileUp : kPauseOtherwise;
    co_await sleep_for(pause);
  }
}

}  // namespace dlvr
