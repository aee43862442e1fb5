#include "catalog/member/seats.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog/member/etcd.h"

namespace dlvr {

void Seats::ask_another_member() {
  const std::vector<std::string>& addresses = config_.catalog.endpoints;
  address_ = addresses[++failures_ % addresses.size()];
}

nlohmann::json Seats::call(const std::string& verb, nlohmann::json request) const {
  return wait_for(call_member(config_, address_, "/v3/cluster/member/" + verb, std::move(request)));
}

std::vector<Seat> Seats::list() const {
  const nlohmann::json answer = call("list");
  std::vector<Seat> seats;
  for (const nlohmann::json& seat : answer.at("members")) {
    seats.push_back({seat.at("ID"), seat.value("name", ""), seat.at("peerURLs").at(0), seat.value("isLearner", false)});
  }
  return seats;
}

bool Seats::is_unlisted(const Seat& seat) const {
  return std::ranges::count(configured_members(config_), seat.peer_url, &EtcdMember::peer_url) == 0;
}

bool Seats::reduce_to(size_t most) const {
  const auto is_spare = [this](const Seat& seat) {
    return is_unlisted(seat) && !wait_for(is_listening(seat.peer_address()));
  };
  for (std::vector<Seat> all = list(); all.size() > most; all = list()) {
    // First those that have no data to lose.
    std::ranges::stable_partition(all, [](const Seat& seat) { return seat.name.empty(); });
    const auto spare = std::ranges::find_if(all, is_spare);
    if (spare == all.end()) return false;
    if (list().size() <= most) break;  // Waiting for silence takes long, and another member may have made room.
    spdlog::warn("the catalog has a seat at {}, where no member is any more, so it is removed", spare->peer_address());
    call("remove", {{"ID", spare->id}});
  }
  return true;
}

}  // namespace dlvr
