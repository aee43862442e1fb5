#include "holder/store/joiner.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <set>

#include "common/base/fault.h"
#include "common/base/secret.h"
#include "common/base/text_file.h"
#include "common/protocol/evidence.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstPause = 50ms, kLongestPause = 1s;
constexpr Duration kJoinTimeout = 10s;
constexpr Duration kDialPatience = 10s, kRedialPatience = 2s;
constexpr Duration kTurn = 500ms;

}  // namespace

Joiner::Joiner(Node& node, FolderNote& folder, std::function<float()> speed, std::filesystem::path gateways_file)
    : node_(node), folder_(folder), speed_(std::move(speed)), gateways_file_(std::move(gateways_file)) {
  std::ifstream file(gateways_file_);
  for (std::string address; file >> address;) node.gateway_lines().add(kept_gateways_.emplace_back(address));
  spawn(node.loop(), keep_gateways());
  node.router().on<wire::JoinAgain>(Role::gateway, [this](const auto& /*notice*/) { must_join_ = true; });
  node.add_health_check([this] { return refusal_; });
  if (!node.config().holder.gateways.empty()) spawn(node.loop(), run());
}

Async<> Joiner::keep_gateways() {
  const auto write = [this] {
    write_private_text(gateways_file_, fmt::format("{}\n", fmt::join(kept_gateways_, "\n")));
  };
  while (true) {
    co_await sleep_for(kTurn);
    const std::vector<std::string>& listed = node_.gateway_lines().listed();
    if (listed.empty() || listed == kept_gateways_) continue;
    kept_gateways_ = listed;
    try {
      co_await run_on(writer_, write);
    } catch (const std::runtime_error& error) {
      spdlog::warn("after a restart, this holder will know only its config's gateways: {}", error.what());
    }
  }
}

std::string Joiner::gateway_for(size_t turn) const {
  std::set<std::string> gateways(kept_gateways_.begin(), kept_gateways_.end());
  gateways.insert(node_.config().holder.gateways.begin(), node_.config().holder.gateways.end());
  return *std::next(gateways.begin(), turn % gateways.size());
}

Async<> Joiner::run() {
  while (speed_() <= 0) co_await sleep_for(kFirstPause);
  // Each holder starts at another gateway.
  for (size_t turn = random_id();;) {
    must_join_ = false;
    for (Duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
      const bool joined = co_await try_join(gateway_for(turn++));
      if (joined) break;
      co_await sleep_for(pause);
    }
    const auto note = [this] { folder_.note_joined(); };
    co_await run_on(writer_, note);
    for (Time forgotten_at = Clock::now() + kDialPatience; !must_join_ && Clock::now() < forgotten_at;) {
      co_await sleep_for(kTurn);
      if (node_.gateway_lines().hears_any()) forgotten_at = Clock::now() + kRedialPatience;
    }
  }
}

Async<bool> Joiner::try_join(std::string gateway) {
  ConnectionPtr connection;
  bool joined = false;
  try {
    wire::Join join;
    join.set_address(node_.config().advertise);
    join.set_run(node_.endpoint().run());
    join.set_other_authority(folder_.other_authority());
    for (const DatasetId dataset : folder_.unvouched_datasets()) join.add_unvouched_datasets(dataset);
    join.set_speed(speed_());
    join.set_part_time(node_.config().holder.part_time);
    connection = co_await node_.endpoint().dial(gateway, Role::gateway, std::string());
    co_await connection->call<wire::Joined>(join, Lane::control, kJoinTimeout);
    spdlog::info("joined through {}", gateway);
    joined = true;
    refusal_.clear();
  } catch (const Fault& fault) {
    if (fault.reason == "other_cluster") {
      spdlog::error(
          "{} has the data of another cluster: empty it, or choose another data_dir. If it is this cluster's, as from "
          "before a new site that the catalog has forgotten, run `dlvr recover --adopt {}` and start it again",
          node_.config().data_dir.string(), node_.config().name);
      spdlog::default_logger()->flush();
      std::_Exit(1);
    }
    if (fault.reason == "other_group" || fault.reason == "name_in_use" || fault.reason == "not_adopted")
      refusal_ = fault.what();
    const auto level = !connection ? spdlog::level::debug : refusal_.empty() ? spdlog::level::info : spdlog::level::err;
    spdlog::log(level, "could not join through {}: {}", gateway, fault.what());
  }
  if (connection) connection->close();
  co_return joined;
}

}  // namespace dlvr
