#include "ingest/gateway_calls.h"

#include <thread>

#include "base/fault.h"
#include "protocol/convert.h"
#include "protocol/dataset_json.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 10s, kPause = 500ms;
constexpr const char* kProtobuf = "application/octet-stream";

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
      return body_or_throw(client_->call(call));
    } catch (const Fault& fault) {
      give_up = give_up.value_or(Clock::now() + kPatience);
      const bool may_pass = fault.kind == FaultKind::unavailable || fault.kind == FaultKind::over_limit;
      if (!may_pass || Clock::now() > *give_up) throw;
    }
    std::this_thread::sleep_for(kPause);
    client_ = std::make_unique<Client>(access_, ++gateway_);
  }
}

void GatewayCalls::create_dataset() {
  const std::string body = dump(to_json(dataset_));
  call_patiently({"PUT", dataset_path(), body});
}

wire::IngestPlan GatewayCalls::plan(uint32_t timestep, std::span<const BlockId> blocks,
                                    const std::set<HolderId>& avoid) {
  wire::IngestPlanRequest request;
  request.set_dataset(dataset_.name);
  request.set_timestep(timestep);
  request.mutable_blocks()->Assign(blocks.begin(), blocks.end());
  request.mutable_avoid()->Assign(avoid.begin(), avoid.end());
  const std::string body = request.SerializeAsString();
  try {
    return parse_wire<wire::IngestPlan>(call_patiently({"POST", "/v1/ingest/plan", body, kProtobuf}), "answer");
  } catch (const Fault& fault) {
    if (fault.kind != FaultKind::unavailable || avoid.empty()) throw;
    return plan(timestep, blocks);
  }
}

wire::IngestReceipt GatewayCalls::commit(DatasetId id, uint32_t timestep, std::span<const wire::StoredBlock> blocks) {
  wire::IngestCommit request;
  request.set_dataset(dataset_.name);
  request.set_dataset_id(id);
  request.set_timestep(timestep);
  request.mutable_blocks()->Assign(blocks.begin(), blocks.end());
  const std::string body = request.SerializeAsString();
  return parse_wire<wire::IngestReceipt>(call_patiently({"POST", "/v1/ingest/commit", body, kProtobuf}), "answer");
}

std::vector<uint32_t> GatewayCalls::ready_timesteps() {
  return parse_json(call_patiently({"GET", dataset_path()}), "the dataset's description").at("ready");
}

}  // namespace dlvr
