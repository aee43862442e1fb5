// One call of the HTTP API and its answer, apart from how HTTP is read and written.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/protocol/frame_json.h"
#include "gateway/api/context.h"
#include "gateway/api/deadline.h"

namespace dlvr {

class Caller;

// Which keys of its query can tie a call to what its caller has seen.
enum class Pins { none, as_of, as_of_or_id };

struct Call {
  // The name at `index`, as a number. Throws a Fault that calls it `what`.
  uint32_t number(size_t index, const char* what) const;

  const User& user() const { return permit.user(); }
  std::string sharer() const { return sharer_of(permit, &caller); }
  // For work whose cost grows with what the user sends or gets.
  template <class Work>
  auto off_loop(Work work) {
    return api.threads.run(sharer(), std::move(work));
  }
  // Waits for room for a block of this size, and sets `transfer`.
  Async<> begin_transfer(size_t bytes);
  // The same, and then waits while frames need the link.
  Async<> begin_read(size_t bytes);
  // Throws if its token has been revoked, or its client has hung up.
  void require_wanted() const;
  // Throws if the query has a `crc32`, and the body has another.
  Async<> require_stated_checksum();
  // The query's keys and values, as text.
  Json query_json() const;
  // Narrows the permit by the query's `dataset_id` and `as_of`. Throws if it has one that the call would ignore.
  void read_pins(Pins pins);

  ApiContext& api;
  Caller& caller;
  Time arrived;
  Permit permit;
  std::vector<std::string> names;  // What stood in the path for each "*" of the route, decoded.
  std::string query;
  std::string body;
  BlockPath upload;                                // Of a block's PUT, as of its header.
  std::optional<BlockTraffic::Transfer> transfer;  // Of the block that is the body, or the answer.
  // Sends a line of JSON ahead of the Answer. The status is then 200, and the Answer or the refusal is the last line.
  std::function<Async<>(std::string)> send_line;
  std::shared_ptr<Deadline> deadline = std::make_shared<Deadline>();
};

struct Answer {
  int status = 200;
  std::string body;
  std::string_view content_type = "application/json";
  bool has_own_rate = false;  // So it does not count among the user's bytes.
  Freshness freshness = Freshness::current;
  bool is_recovering = false;
};

inline Answer json_answer(const Json& json) { return {200, dump(json)}; }
Answer refusal_answer(const Fault& fault);

}  // namespace dlvr
