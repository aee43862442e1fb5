#include "catalog/records/etcd_json.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>
#include <openssl/evp.h>

#include <algorithm>

#include "common/base/fault.h"

namespace dlvr {

KeyRange KeyRange::under(const std::string& prefix) {
  KeyRange range{prefix, prefix};
  ++range.end.back();
  return range;
}

namespace etcd_json {
namespace {

using nlohmann::json;

std::string to_base64(const std::string& bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

// The gateway leaves out every field that is zero, false or empty, and writes 64-bit numbers as strings.
std::string bytes_at(const json& object, const char* field) {
  if (!object.contains(field)) return {};
  const auto& text = object[field].get_ref<const std::string&>();
  std::string bytes(text.size(), '\0');
  const int size = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                   reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()));
  const int padding = text.ends_with("==") ? 2 : text.ends_with('=');
  if (size < padding) throw std::invalid_argument("not base64");
  bytes.resize(size - padding);
  return bytes;
}

int64_t number_at(const json& object, const char* field) { return std::stoll(object.value(field, "0")); }

ClusterId cluster_of(const json& answer) { return std::stoull(answer.value("/header/cluster_id"_json_pointer, "0")); }

MemberId member_of(const json& answer) { return std::stoull(answer.value("/header/member_id"_json_pointer, "0")); }

const json& list_at(const json& object, const char* field) {
  static const json kEmpty = json::array();
  return object.contains(field) ? object[field] : kEmpty;
}

KeyValue key_value(const json& object) {
  return {bytes_at(object, "key"),      bytes_at(object, "value"),           number_at(object, "mod_revision"), false,
          number_at(object, "version"), number_at(object, "create_revision")};
}

json range_json(const KeyRange& range) {
  json object = {{"key", to_base64(range.key)}};
  if (!range.end.empty()) object["range_end"] = to_base64(range.end);
  if (range.limit > 0) object["limit"] = range.limit;
  if (range.at > 0) object["revision"] = range.at;
  if (range.keys_only) object["keys_only"] = true;
  return object;
}

template <class Read>
auto parse(const std::string& text, Read read) {
  try {
    return read(json::parse(text));
  } catch (const std::exception&) {
    throw Fault(FaultKind::unavailable, "catalog_down", fmt::format("the catalog answered: {:.200}", text));
  }
}

}  // namespace

std::string read_request(const std::vector<KeyRange>& ranges) {
  json operations = json::array();
  for (const KeyRange& range : ranges) operations.push_back({{"request_range", range_json(range)}});
  return json{{"success", std::move(operations)}}.dump();
}

std::string range_request(const KeyRange& range) { return range_json(range).dump(); }

// etcd logs a transaction with a write in either branch. With nothing to compare, the second branch never runs.
std::string logged_read_request() {
  const json range = range_json({"nothing"});
  return json{{"success", json::array({{{"request_range", range}}})},
              {"failure", json::array({{{"request_delete_range", range}}})}}
      .dump();
}

Snapshot read_answer(const std::string& text) {
  return parse(text, [](const json& answer) {
    Snapshot snapshot{.revision = number_at(answer.at("header"), "revision"),
                      .cluster = cluster_of(answer),
                      .member = member_of(answer),
                      .term = number_at(answer.at("header"), "raft_term")};
    for (const json& response : answer.at("responses")) {
      auto& range = snapshot.ranges.emplace_back();
      for (const json& entry : list_at(response.at("response_range"), "kvs")) range.push_back(key_value(entry));
    }
    return snapshot;
  });
}

std::string txn_request(const Txn& txn) {
  json compare = json::array(), operations = json::array();
  for (const auto& [key, revision] : txn.unchanged) {
    compare.push_back({{"key", to_base64(key)}, {"target", "MOD"}, {"result", "EQUAL"}, {"mod_revision", revision}});
  }
  for (const Txn::Put& put : txn.puts) {
    json request = {{"key", to_base64(put.key)}, {"value", to_base64(put.value)}, {"lease", std::to_string(put.lease)}};
    operations.push_back({{"request_put", std::move(request)}});
  }
  for (const KeyRange& range : txn.deletes) operations.push_back({{"request_delete_range", range_json(range)}});
  return json{{"compare", std::move(compare)}, {"success", std::move(operations)}}.dump();
}

std::optional<Revision> txn_answer(const std::string& text) {
  return parse(text, [](const json& answer) {
    const Revision revision = number_at(answer.at("header"), "revision");
    return answer.value("succeeded", false) ? std::optional(revision) : std::nullopt;
  });
}

std::string watch_request(const KeyRange& range, Revision from) {
  json request = range_json(range);
  request["start_revision"] = from;
  return json{{"create_request", std::move(request)}}.dump();
}

WatchReport watch_answer(const std::string& text) {
  return parse(text, [](const json& answer) {
    const json& result = answer.at("result");
    WatchReport report{.compacted = number_at(result, "compact_revision") != 0, .cluster = cluster_of(result)};
    if (!report.compacted && result.value("canceled", false)) throw std::runtime_error("cancelled");
    for (const json& event : list_at(result, "events")) {
      report.changes.push_back(key_value(event.at("kv")));
      report.changes.back().deleted = event.value("type", "PUT") == "DELETE";
    }
    return report;
  });
}

std::string grant_request(int64_t seconds) { return json{{"TTL", seconds}}.dump(); }

GrantedLease grant_answer(const std::string& text) {
  return parse(text, [](const json& answer) {
    return GrantedLease{std::stoll(answer.at("ID").get<std::string>()), number_at(answer, "TTL")};
  });
}

std::string renew_request(LeaseId lease) { return json{{"ID", std::to_string(lease)}}.dump(); }

bool renew_answer(const std::string& text) {
  return parse(text, [](const json& answer) { return number_at(answer.at("result"), "TTL") > 0; });
}

bool status_answer(const std::string& text) {
  return parse(text, [](const json& answer) { return answer.contains("leader") && !answer.value("isLearner", false); });
}

size_t voters_answer(const std::string& text) {
  return parse(text, [](const json& answer) -> size_t {
    const json& seats = answer.at("members");
    return std::count_if(seats.begin(), seats.end(), [](const json& seat) { return !seat.value("isLearner", false); });
  });
}

MemberId member_of_answer(const std::string& text) { return parse(text, member_of); }

std::string remove_request(MemberId member) { return json{{"ID", std::to_string(member)}}.dump(); }

}  // namespace etcd_json
}  // namespace dlvr
