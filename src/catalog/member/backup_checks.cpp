#include "catalog/member/backup_checks.h"

#include "catalog/member/etcd.h"
#include "catalog/records/keys.h"
#include "common/base/fault.h"

namespace dlvr {
namespace {

using nlohmann::json;

constexpr int64_t kKeysPerRead = 1000;

Snapshot read_range(const NodeConfig& config, const std::string& address, const KeyRange& range) {
  const json question = json::parse(etcd_json::range_request(range));
  const json answer = wait_for(call_member(config, address, "/v3/kv/range", question));
  const json as_read = {{"header", answer.at("header")}, {"responses", json::array({{{"response_range", answer}}})}};
  return etcd_json::read_answer(as_read.dump());
}

std::vector<KeyValue> list_keys(const NodeConfig& config, const std::string& address, KeyRange range) {
  range.keys_only = true;
  return read_range(config, address, range).ranges.at(0);
}

// Only a gateway that starts finds out whether a new or restored catalog has lost anything.
bool has_met_a_gateway(const NodeConfig& config, const std::string& address) {
  const Snapshot identity = read_range(config, address, {keys::kIdentity});
  if (!identity.ranges.at(0).empty()) return identity.ranges[0][0].value.starts_with(std::to_string(identity.cluster));
  KeyRange datasets = KeyRange::under(keys::kDatasets);  // Release 0.2.0 wrote no identity.
  datasets.limit = 1;
  return !list_keys(config, address, datasets).empty();
}

// A large snapshot can take longer than members keep their history. Then only what has not changed since is compared.
bool agrees_with(const NodeConfig& config, const std::string& address, const SnapshotContents& contents) {
  KeyRange rest = KeyRange::under(keys::kAll);
  rest.limit = kKeysPerRead;
  rest.at = contents.revision;
  for (size_t listed = 0;;) {
    std::vector<KeyValue> page;
    try {
      page = list_keys(config, address, rest);
    } catch (const Fault& fault) {
      if (std::string_view(fault.what()).find("has been compacted") == std::string_view::npos) throw;
      rest.at = 0;
      page = list_keys(config, address, rest);
    }
    for (const KeyValue& theirs : page) {
      if (theirs.revision > contents.revision && theirs.created > contents.revision) continue;
      const auto ours = contents.records.find(theirs.key);
      if (ours == contents.records.end()) return false;
      if (theirs.revision <= contents.revision && theirs.revision != ours->second) return false;
    }
    listed += page.size();
    if (std::ssize(page) < kKeysPerRead) return rest.at == 0 || listed == contents.records.size();
    rest.key = page.back().key + '\0';
  }
}

}  // namespace

void require_not_lost(const NodeConfig& config, const std::string& address) {
  if (has_met_a_gateway(config, address) && list_keys(config, address, {keys::kLost}).empty()) return;
  throw Fault(
      FaultKind::unavailable, "recovering",
      "the catalog is new or is recovering from a loss, so it replaces no earlier backup: wait, or name a new file");
}

Revision last_write_elsewhere(const NodeConfig& config, const std::string& source) {
  for (const std::string& address : config.catalog.endpoints) {
    if (address == source) continue;
    try {
      const std::vector<KeyValue> beacon = list_keys(config, address, {keys::kBeacon});
      return beacon.empty() ? 0 : beacon.front().revision;
    } catch (const Fault&) {
      continue;
    }
  }
  return 0;
}

void require_complete(const NodeConfig& config, const std::string& source, const SnapshotContents& contents,
                      Revision last_write) {
  const auto lacking = [] {
    return Fault(FaultKind::unavailable, "bad_record", "its copy of the catalog lacks records, or changes to them");
  };
  if (contents.revision < last_write) throw lacking();
  bool differs = false;
  for (const std::string& address : config.catalog.endpoints) {
    if (address == source) continue;
    try {
      if (agrees_with(config, address, contents)) return;
      differs = true;
    } catch (const Fault&) {
      continue;
    }
  }
  if (differs) throw lacking();
}

}  // namespace dlvr
