#include "tools/ingest/gateway_calls.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <thread>

#include "common/base/fault.h"
#include "common/protocol/convert.h"
#include "common/protocol/dataset_json.h"
#include "tools/client/change.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 10s, kPause = 500ms;
constexpr const char* kProtobuf = "application/octet-stream";

// How many of an append's first timesteps the dataset has. Like the gateway, it allows a time to be one bit off.
size_t count_repeated(const Json& request, const Dataset& dataset) {
  if (!request.contains("times"))
    return dataset.timesteps - std::min(request.value("first_timestep", 0U), dataset.timesteps);
  const double first = request["times"].front();
  const auto is_first = [first](double time) { return std::nextafter(time, first) == first; };
  return dataset.times.end() - std::ranges::find_if(dataset.times, is_first);
}

}  // namespace

GatewayCalls::GatewayCalls(Access access, Dataset dataset, size_t first_gateway)
    : access_(std::move(access)),
      dataset_(std::move(dataset)),
      gateway_(first_gateway),
      client_(std::make_unique<Client>(access_, gateway_)) {}

std::string GatewayCalls::call_patiently(const HttpCall& call) {
  std::optional<Time> give_up;
  while (true) {
    try {
      std::string answer = body_or_throw(client_->call(call));
      if (!std::exchange(knows_all_gateways_, true)) {
        access_ = client_->learn_gateways();
        gateway_ = 0;
      }
      return answer;
    } catch (const Fault& fault) {
      give_up = give_up.value_or(Clock::now() + kPatience);
      const bool may_pass = fault.kind == FaultKind::unavailable || fault.kind == FaultKind::over_limit;
      if (!may_pass || Clock::now() > *give_up) throw;
    }
    std::this_thread::sleep_for(kPause);
    client_ = std::make_unique<Client>(access_, ++gateway_);
  }
}

void GatewayCalls::create_dataset(const Json& description) {
  const std::string body = dump(description);
  const auto put = [&](const std::string& as_of) { return call_patiently({"PUT", dataset_path() + as_of, body}); };
  const Json created = parse_json(as_of_now(put), "the dataset's description");
  id_ = dataset_id_from_json(JsonField(created)["id"]);
  dataset_ = dataset_from_json(dataset_.name, created);
}

void GatewayCalls::find_or_create_dataset(const Json& request, const Json& description) {
  const auto look_up = [&] {
    const Json found = parse_json(call_patiently({"GET", dataset_path()}), "the dataset's description");
    id_ = dataset_id_from_json(JsonField(found)["id"]);
    dataset_ = dataset_from_json(dataset_.name, found);
  };
  try {
    look_up();
  } catch (const Fault& absent) {
    const bool may_be_new = absent.kind == FaultKind::not_found || absent.reason == "not_recovered";
    if (!may_be_new || request.value("first_timestep", 0) > 0) throw;
    try {
      create_dataset(description);
    } catch (const Fault& clash) {
      if (clash.reason != "dataset_exists") throw;
      look_up();  // Another loader came first.
    }
  }
}

uint32_t GatewayCalls::append(const Json& request, const std::function<void(uint32_t, uint32_t)>& compare) {
  const bool has_times = request.contains("times");
  const size_t count = count_repeated(request, dataset_);
  if (count > 0 && count < (has_times ? request["times"].size() : request.value("count", size_t{1}))) {
    // This asks whether the rest of the request fits. Fill values would go on record.
    Json repeated = request;
    if (repeated.contains("conversion")) repeated["conversion"].erase("fills");
    if (has_times) {
      repeated["times"].get_ref<Json::array_t&>().resize(count);
    } else {
      repeated["count"] = count;
    }
    const uint32_t first = make_room(repeated);
    compare(first, first + count);
  }
  return make_room(request);
}

uint32_t GatewayCalls::make_room(const Json& request) {
  // A stalled gateway may carry the call out when another dataset has the name.
  const std::string body = dump(request), path = dataset_path() + "/timesteps?dataset_id=" + id_text(id_);
  Json grown = parse_json(call_patiently({"POST", path, body}), "the dataset's description");
  const uint32_t first = grown.at("first_timestep");
  grown.erase("first_timestep");
  dataset_ = dataset_from_json(dataset_.name, grown);
  return first;
}

std::string GatewayCalls::timestep_path(uint32_t timestep, std::string_view rest) const {
  return fmt::format("{}/timesteps/{}{}?dataset_id={}", dataset_path(), timestep, rest, id_text(id_));
}

void GatewayCalls::save_tree(uint32_t timestep, const BlockTree& tree) {
  const std::string path = timestep_path(timestep, "/leaves"), body = dump({{"split", tree.split()}});
  call_patiently({"PUT", path, body});
}

wire::IngestPlan GatewayCalls::ask_for_plan(uint32_t timestep, std::span<const BlockId> blocks,
                                            wire::IngestPlanRequest request) {
  request.set_dataset(dataset_.name);
  request.set_dataset_id(id_);
  request.set_timestep(timestep);
  request.mutable_blocks()->Assign(blocks.begin(), blocks.end());
  const std::string body = request.SerializeAsString();
  return parse_wire<wire::IngestPlan>(call_patiently({"POST", "/v1/ingest/plan", body, kProtobuf}), "answer");
}

wire::IngestPlan GatewayCalls::plan(uint32_t timestep, std::span<const BlockId> blocks,
                                    const std::set<HolderId>& avoid) {
  wire::IngestPlanRequest request;
  request.mutable_avoid()->Assign(avoid.begin(), avoid.end());
  try {
    return ask_for_plan(timestep, blocks, std::move(request));
  } catch (const Fault& fault) {
    if (fault.kind != FaultKind::unavailable || avoid.empty()) throw;
    return plan(timestep, blocks);
  }
}

wire::IngestPlan GatewayCalls::fingerprints(uint32_t timestep, std::span<const BlockId> blocks) {
  wire::IngestPlanRequest request;
  request.set_trusts_copies(true);
  return ask_for_plan(timestep, blocks, std::move(request));
}

wire::IngestReceipt GatewayCalls::commit(uint32_t timestep, std::span<const wire::StoredBlock> blocks) {
  wire::IngestCommit request;
  request.set_dataset(dataset_.name);
  request.set_dataset_id(id_);
  request.set_timestep(timestep);
  request.mutable_blocks()->Assign(blocks.begin(), blocks.end());
  const std::string body = request.SerializeAsString();
  return parse_wire<wire::IngestReceipt>(call_patiently({"POST", "/v1/ingest/commit", body, kProtobuf}), "answer");
}

std::vector<BlockId> GatewayCalls::saved_blocks(uint32_t timestep) {
  const std::string path = timestep_path(timestep, "");
  return parse_json(call_patiently({"GET", path}), "the list of saved blocks").at("saved");
}

std::vector<uint32_t> GatewayCalls::ready_timesteps() {
  const std::string path = dataset_path() + "?dataset_id=" + id_text(id_);
  return parse_json(call_patiently({"GET", path}), "the dataset's description").at("ready");
}

std::vector<double> GatewayCalls::times() {
  try {
    return parse_json(call_patiently({"GET", dataset_path()}), "the dataset's description").at("times");
  } catch (const Fault& fault) {
    if (fault.kind != FaultKind::not_found) throw;
    return {};
  }
}

}  // namespace dlvr
