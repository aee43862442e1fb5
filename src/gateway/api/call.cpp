#include "gateway/api/call.h"

#include <fmt/core.h>
#include <zlib.h>

#include <charconv>
#include <ranges>

#include "common/http/url.h"
#include "common/protocol/dataset_json.h"
#include "gateway/api/caller.h"

namespace dlvr {
namespace {

Revision revision_from(const JsonField& field) {
  const std::string& text = field.text();
  Revision revision = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), revision);
  if (error != std::errc() || end != text.data() + text.size()) field.refuse("must be a revision of the catalog");
  return revision;
}

}  // namespace

uint32_t Call::number(size_t index, const char* what) const {
  const std::string& text = names[index];
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) {
    throw Fault(FaultKind::bad_input, "bad_request", fmt::format("the {} in the path must be a whole number", what));
  }
  return number;
}

Async<> Call::begin_transfer(size_t bytes) {
  const Time deadline = user().name.empty() ? Time::max() : arrived + kLongestWaitForRoom;
  transfer = co_await api.blocks.begin(sharer(), bytes, deadline);
  // A client that has only finished sending looks the same, so this asks only after a long wait.
  if (Clock::now() > arrived + kSlowBlockPatience && caller.has_hung_up()) {
    throw boost::system::system_error(asio::error::connection_reset);
  }
}

Async<> Call::begin_read(size_t bytes) {
  co_await begin_transfer(bytes);
  const std::function still_wanted = [this] { require_wanted(); };
  co_await transfer->wait_to_read(still_wanted);
}

void Call::require_wanted() const {
  // A client that has only finished sending looks like one that has hung up, so a short call is never ended for that.
  constexpr Duration kUnaskedFor = std::chrono::seconds(1);
  permit.require();
  if (Clock::now() > arrived + kUnaskedFor && caller.has_hung_up()) {
    throw boost::system::system_error(asio::error::connection_reset);
  }
}

Async<> Call::require_stated_checksum() {
  const Json stated = query_json().value("crc32", Json());
  if (stated.is_null()) co_return;
  const auto sum = [this] { return crc32_z(0, reinterpret_cast<const Bytef*>(body.data()), body.size()); };
  const uLong found = co_await off_loop(sum);
  if (stated == std::to_string(found)) co_return;
  throw Fault(FaultKind::bad_input, "bad_checksum", fmt::format("crc32: the body has {}, so it was not saved", found));
}

Json Call::query_json() const {
  Json json = Json::object();
  for (const auto part : std::views::split(query, '&')) {
    const std::string pair = percent_decode({part.begin(), part.end()});
    const size_t equals = pair.find('=');
    if (const std::string key = pair.substr(0, equals); !json.emplace(key, pair.substr(equals + 1)).second)
      throw Fault(FaultKind::bad_input, "bad_request", fmt::format("the query has '{}' twice", key));
  }
  return json;
}

void Call::read_pins(Pins pins) {
  const Json json = query_json();
  if (const auto as_of = JsonField(json).find("as_of")) {
    if (pins == Pins::none) as_of->refuse("cannot be given to this call");
    permit.terms().as_of = revision_from(*as_of);
  }
  if (const auto id = JsonField(json).find("dataset_id")) {
    if (pins != Pins::as_of_or_id) id->refuse("cannot be given to this call");
    permit.terms().dataset = dataset_id_from_json(*id);
  }
}

Answer refusal_answer(const Fault& fault) {
  Json refusal = refusal_json(fault);
  if (const auto* outdated = dynamic_cast<const Outdated*>(&fault)) refusal["revision"] = outdated->revision;
  return {static_cast<int>(fault.kind), dump(refusal)};
}

}  // namespace dlvr
