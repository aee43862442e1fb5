#include "gateway/api/routes.h"

#include <fmt/core.h>

#include <random>
#include <ranges>

#include "common/http/link_headers.h"
#include "common/http/url.h"
#include "common/protocol/dataset_json.h"
#include "gateway/api/caller.h"
#include "gateway/api/change_route.h"
#include "gateway/api/copy_route.h"
#include "gateway/api/derivation_route.h"
#include "gateway/api/look_routes.h"
#include "gateway/api/posted_frame.h"
#include "gateway/api/recovery_routes.h"
#include "gateway/api/reduction_route.h"
#include "gateway/api/voxel_routes.h"
#include "gateway/api/web_files.h"

namespace dlvr {
namespace {

constexpr std::string_view kBinary = "application/octet-stream";

Answer binary_answer(std::string bytes) { return {200, std::move(bytes), kBinary}; }
Answer done() { return json_answer({{"status", "ok"}}); }

// Writes a value that may be large as JSON.
template <class Value>
Async<Answer> answer_with(Call& call, Value value) {
  const auto write = [&] { return json_answer(Json(std::move(value))); };
  co_return co_await call.off_loop(write);
}

template <class Value, class Write>
Async<Answer> answer_with(Call& call, Listing<Value> listing, Write as_json) {
  const auto write = [&] {
    Json json = as_json(listing.value);
    if (listing.is_recovering && json.is_object()) json["recovering"] = true;
    return json_answer(json);
  };
  Answer answer = co_await call.off_loop(write);
  answer.freshness = listing.freshness;
  answer.is_recovering = listing.is_recovering;
  co_return answer;
}

constexpr auto kAsItIs = [](const auto& value) { return Json(value); };

// Also of a timestep, or a dataset.
BlockPath block_path(const Call& call) {
  BlockPath path{call.names[0]};
  if (call.names.size() > 1) path.timestep = call.number(1, "timestep");
  const Json query = call.query_json();
  if (const auto id = JsonField(query).find("dataset_id")) path.dataset_id = dataset_id_from_json(*id);
  if (call.names.size() > 2) path.block = call.number(2, "block id");
  if (call.names.size() > 3) path.last = call.number(3, "last block id");
  return path;
}

Async<Answer> get_file(Call& call) {
  static const std::map<std::string_view, std::string_view> types = {{".html", "text/html; charset=utf-8"},
                                                                     {".css", "text/css; charset=utf-8"},
                                                                     {".js", "text/javascript; charset=utf-8"},
                                                                     {".svg", "image/svg+xml"},
                                                                     {".yaml", "application/yaml"}};
  const std::string name = call.names[0].empty() ? "index.html" : call.names[0];
  const auto file = web_files().find(name);
  if (file == web_files().end()) throw Fault(FaultKind::not_found, "no_route", "there is no such file");
  co_return Answer{200, std::string(file->second), types.at(name.substr(name.rfind('.')))};
}

Async<Answer> get_health(Call& call) {
  co_await call.api.data.require_lease();
  co_return done();
}

// Random, so that no proxy or tunnel can compress it.
Async<Answer> get_filler(Call& call) {
  static const std::string filler = [] {
    std::string bytes(kMostFillerBytes, 0);
    std::ranges::generate(bytes, std::independent_bits_engine<std::mt19937, 8, unsigned>(std::random_device()()));
    return bytes;
  }();
  const size_t bytes = call.number(0, "number of bytes");
  if (bytes > filler.size()) {
    throw Fault(FaultKind::bad_input, "too_large", fmt::format("filler comes in up to {} bytes", filler.size()));
  }
  call.api.quotas.count_filler(call.permit.token_hash(), bytes, Clock::now());
  Answer answer = binary_answer(filler.substr(0, bytes));
  answer.has_own_rate = true;
  co_return answer;
}

Async<Answer> get_gateways(Call& call) { co_return json_answer(call.api.data.gateways()); }
Async<Answer> get_user(Call& call) { co_return json_answer(call.user()); }
Async<Answer> get_status(Call& call) { co_return co_await answer_with(call, co_await call.api.data.status()); }

// Descriptions wait for the user's thread before they are an answer.
Tally hold_times(Call& call, std::span<const DatasetState> datasets) {
  size_t bytes = 0;
  for (const DatasetState& dataset : datasets) bytes += std::span(dataset.description.times).size_bytes();
  return call.api.quotas.hold_unread(call.permit.token_hash(), bytes);
}

Async<Answer> get_datasets(Call& call) {
  const auto write = [](const std::vector<DatasetState>& datasets) {
    Json list = Json::array();
    for (const DatasetState& dataset : datasets) list.push_back(to_json(dataset));
    return list;
  };
  Listing<std::vector<DatasetState>> listing = co_await call.api.data.datasets();
  const Tally held = hold_times(call, listing.value);
  co_return co_await answer_with(call, std::move(listing), write);
}

Async<Answer> describe(Call& call, DatasetState dataset) {
  const auto write = [&] { return json_answer(to_json(dataset)); };
  co_return co_await call.off_loop(write);
}

Async<Answer> get_dataset(Call& call) {
  const BlockPath path = block_path(call);
  const auto write = [](const DatasetState& dataset) { return to_json(dataset); };
  Listing<DatasetState> listing = co_await call.api.data.describe(path);
  const Tally held = hold_times(call, {&listing.value, 1});
  co_return co_await answer_with(call, std::move(listing), write);
}

Async<Answer> put_dataset(Call& call) {
  const auto parse = [&] { return parse_json(call.body, "the description"); };
  Json stated = co_await call.off_loop(parse);
  std::optional<DatasetState> neighbour;
  if (const auto beside = JsonField(stated).find("beside")) {
    validate_name(beside->text());
    const BlockPath path{beside->text()};
    neighbour = co_await call.api.data.dataset(path);
  }
  const auto read = [&] {
    const Json json = neighbour ? completed_from(neighbour->description, std::move(stated)) : std::move(stated);
    return dataset_from_json(call.names[0], json);
  };
  const Dataset description = co_await call.off_loop(read);
  co_return co_await describe(call, co_await call.api.data.create_dataset(description, call.permit));
}

Async<Answer> append_timesteps(Call& call) {
  const auto parse = [&] { return AppendRequest(parse_json(call.body, "the request")); };
  AppendRequest request = co_await call.off_loop(parse);
  const auto grown =
      co_await call.api.data.append(call.names[0], std::move(request), DataService::Filler::uploads, call.permit);
  const auto write = [&] {
    Json json = to_json(grown.first);
    json["first_timestep"] = grown.second;
    return json_answer(json);
  };
  co_return co_await call.off_loop(write);
}

Async<Answer> delete_dataset(Call& call) {
  co_await call.api.data.delete_dataset(call.names[0], call.permit);
  co_return done();
}

Async<Answer> get_hidden(Call& call) {
  co_return co_await answer_with(call, co_await call.api.data.hidden_datasets(), kAsItIs);
}

DatasetId hidden_id(const Call& call) {
  const Json path = {{"id", call.names[0]}};
  return dataset_id_from_json(JsonField(path)["id"]);
}

Async<Answer> delete_hidden(Call& call) {
  co_await call.api.data.delete_hidden(hidden_id(call), call.permit);
  co_return done();
}

Async<Answer> keep_hidden(Call& call) {
  const std::string name = co_await call.api.data.keep_hidden(hidden_id(call), call.permit);
  co_return json_answer({{"name", name}});
}

Async<std::shared_ptr<const void>> turn_with_holders(Call& call, size_t bytes) {
  const auto held = std::make_shared<std::array<std::shared_ptr<const void>, 2>>();
  held->front() = call.deadline->pause();
  held->back() = co_await call.transfer->turn_with_holders(bytes);
  co_return held;
}

Async<Answer> put_block(Call& call) {
  call.permit.terms().turn_with_holders = [&call](size_t bytes) { return turn_with_holders(call, bytes); };
  co_await call.api.data.save_block(call.upload, std::move(call.body), call.permit);
  co_return done();
}

Async<Answer> get_block(Call& call) {
  BlockPath path = block_path(call);
  const size_t bytes = co_await call.api.data.transfer_bytes(path);
  const auto moving = call.deadline->pause();
  co_await call.begin_read(bytes);
  const FairShare::Share turn = co_await call.transfer->turn_with_holders();
  co_return binary_answer(co_await call.api.data.read_block(path));
}

Async<Answer> get_timestep(Call& call) {
  const BlockPath path = block_path(call);
  const bool check_copies = call.query_json().contains("check_copies");
  const auto write = [check_copies](const SavedBlocks& blocks) {
    Json json = {{"saved", blocks.saved}};
    if (check_copies) json["lacking_copies"] = blocks.lacking_copies;
    if (check_copies) json["unchecked"] = blocks.unchecked;
    return json;
  };
  co_return co_await answer_with(call, co_await call.api.data.saved_blocks(path, check_copies), write);
}

Async<Answer> put_leaves(Call& call) {
  const BlockPath path = block_path(call);
  const auto parse = [&] {
    const Json json = parse_json(call.body, "the tree");
    const JsonField field(json);
    field.allow_only({"split"});
    return field["split"].text();
  };
  std::string split = co_await call.off_loop(parse);
  co_await call.api.data.save_tree(path, std::move(split), call.permit);
  co_return done();
}

Async<Answer> get_leaves(Call& call) {
  BlockPath path = block_path(call);
  const BlockTree tree = co_await call.api.data.tree(path);
  const auto write = [&] { return json_answer({{"split", tree.split()}}); };
  co_return co_await call.off_loop(write);
}

Async<Answer> get_block_holders(Call& call) {
  const BlockPath path = block_path(call);
  co_return co_await answer_with(call, co_await call.api.data.block_holders(path), kAsItIs);
}

Async<Answer> plan_ingest(Call& call) {
  co_return binary_answer(co_await call.api.data.plan_ingest(std::move(call.body), call.permit));
}

Async<Answer> commit_ingest(Call& call) {
  co_return binary_answer(co_await call.api.data.commit_ingest(std::move(call.body), call.permit));
}

Async<Answer> get_tokens(Call& call) { co_return co_await answer_with(call, co_await call.api.data.users(), kAsItIs); }

Async<Answer> post_token(Call& call) {
  const auto parse = [&] {
    const Json json = parse_json(call.body, "the user");
    const JsonField field(json);
    field.allow_only({"name", "rights"});
    return User{field["name"].text(), parse_rights(field["rights"].text())};
  };
  const User user = co_await call.off_loop(parse);
  const std::string token = co_await call.api.data.create_token(user, call.permit);
  co_return json_answer({{"token", token}});
}

Async<Answer> delete_token(Call& call) {
  co_await call.api.data.revoke_token(call.names[0], call.permit);
  co_return done();
}

template <bool kDraining>
Async<Answer> set_draining(Call& call) {
  co_await call.api.data.drain(call.names[0], kDraining, call.permit);
  co_return done();
}

Async<Answer> check_drain(Call& call) {
  const DrainProgress progress = co_await call.api.data.check_drain(call.names[0], call.permit);
  co_return co_await answer_with(call, progress);
}

Async<Answer> revoke_holder(Call& call) {
  const bool has_joined = co_await call.api.data.revoke_holder(call.names[0], call.permit);
  const Json answer = {{"status", "ok"}, {"has_joined", has_joined}};
  co_return json_answer(answer);
}

Async<Answer> retire_gateway(Call& call) {
  co_await call.api.data.retire_gateway(call.names[0], call.permit);
  co_return done();
}

Async<Answer> write_off_gateway(Call& call) {
  co_await call.api.data.write_off_gateway(call.names[0], call.permit);
  co_return done();
}

constexpr Route kRoutes[] = {
    {"GET", "/healthz", std::nullopt, Body::none, get_health},
    {"GET", "/*", std::nullopt, Body::none, get_file},
    {"POST", "/v1/frames", Rights::read, Body::request, post_frame},
    {"GET", "/v1/stream", Rights::read, Body::none, nullptr},
    {"POST", "/v1/resolve", Rights::read, Body::request, post_resolve},
    {"GET", "/v1/colormaps", Rights::read, Body::none, get_colormaps},
    {"POST", "/v1/presets", Rights::read, Body::other, post_preset},
    {"GET", "/v1/datasets/*/timesteps/*/histogram", Rights::read, Body::none, timely<get_histogram>},
    {"GET", "/v1/filler/*", Rights::read, Body::none, get_filler},
    {"GET", "/v1/gateways", Rights::read, Body::none, get_gateways},
    {"DELETE", "/v1/gateways/*", Rights::admin, Body::none, change<retire_gateway>},
    {"DELETE", "/v1/gateways/*/sessions", Rights::admin, Body::none, change<write_off_gateway>},
    {"GET", "/v1/user", Rights::read, Body::none, get_user},
    {"GET", "/v1/status", Rights::read, Body::none, timely<get_status>},
    {"GET", "/v1/datasets", Rights::read, Body::none, timely<get_datasets>},
    {"GET", "/v1/datasets/*", Rights::read, Body::none, timely<get_dataset>},
    {"PUT", "/v1/datasets/*", Rights::write, Body::other, change<put_dataset>},
    {"DELETE", "/v1/datasets/*", Rights::admin, Body::none, change<delete_dataset>},
    {"POST", "/v1/datasets/*/timesteps", Rights::write, Body::other, change<append_timesteps>},
    {"POST", "/v1/datasets/*/derive", Rights::write, Body::other, post_derivation},
    {"POST", "/v1/datasets/*/copy", Rights::write, Body::other, post_copy},
    {"GET", "/v1/datasets/*/timesteps/*", Rights::read, Body::none, timely<get_timestep>},
    {"PUT", "/v1/datasets/*/timesteps/*/leaves", Rights::write, Body::other, change<put_leaves>},
    {"GET", "/v1/datasets/*/timesteps/*/leaves", Rights::read, Body::none, timely<get_leaves>},
    {"PUT", "/v1/datasets/*/timesteps/*/blocks/*", Rights::write, Body::block, saving<put_block>},
    {"PUT", "/v1/datasets/*/timesteps/*/blocks/*/to/*", Rights::write, Body::block, saving<put_block>},
    {"GET", "/v1/datasets/*/timesteps/*/blocks/*", Rights::read, Body::none, timely<get_block>},
    {"GET", "/v1/datasets/*/timesteps/*/blocks/*/holders", Rights::read, Body::none, timely<get_block_holders>},
    {"GET", "/v1/datasets/*/timesteps/*/voxels", Rights::read, Body::none, timely<get_voxels>},
    {"GET", "/v1/datasets/*/timesteps/*/value", Rights::read, Body::none, timely<get_value>},
    {"POST", "/v1/reductions", Rights::read, Body::other, post_reduction},
    {"POST", "/v1/ingest/plan", Rights::write, Body::other, timely<plan_ingest>},
    {"POST", "/v1/ingest/commit", Rights::write, Body::other, saving<commit_ingest>},
    {"GET", "/v1/tokens", Rights::admin, Body::none, timely<get_tokens>},
    {"POST", "/v1/tokens", Rights::admin, Body::other, change<post_token>},
    {"DELETE", "/v1/tokens/*", Rights::admin, Body::none, change<delete_token>},
    {"PUT", "/v1/holders/*/revoked", Rights::admin, Body::none, change<revoke_holder>},
    {"PUT", "/v1/holders/*/drain", Rights::admin, Body::none, change<set_draining<true>>},
    {"DELETE", "/v1/holders/*/drain", Rights::admin, Body::none, change<set_draining<false>>},
    {"POST", "/v1/holders/*/drain/check", Rights::admin, Body::none, check_drain},
    {"GET", "/v1/hidden-datasets", Rights::admin, Body::none, timely<get_hidden>},
    {"DELETE", "/v1/hidden-datasets/*", Rights::admin, Body::none, change<delete_hidden>},
    {"POST", "/v1/hidden-datasets/*/keep", Rights::admin, Body::none, change<keep_hidden>},
    {"POST", "/v1/recovery", Rights::admin, Body::other, start_recovery},
    {"POST", "/v1/recovery/holders", Rights::admin, Body::other, change<list_site>},
    {"GET", "/v1/recovery", Rights::admin, Body::none, get_recovery},
    {"POST", "/v1/recovery/write-offs", Rights::admin, Body::other, change<write_off_holders>},
};

struct ExpectedUpload {
  static Async<> look_up(DataService& data, std::shared_ptr<ExpectedUpload> self) {
    self->bytes = co_await data.expected_upload_bytes(self->path);
  }

  BlockPath path;
  size_t bytes = 0;
};

std::vector<std::string_view> segments_of(std::string_view path) {
  std::vector<std::string_view> segments;
  for (const auto segment : std::views::split(path, '/')) segments.emplace_back(segment.begin(), segment.end());
  return segments;
}

}  // namespace

const Route& find_route(std::string_view method, std::string_view target, Call& call) {
  const size_t mark = target.find('?');
  if (mark != std::string_view::npos) call.query = target.substr(mark + 1);
  const auto segments = segments_of(target.substr(0, mark));
  for (const Route& route : kRoutes) {
    if (route.method != method) continue;
    const auto wanted = segments_of(route.path);
    if (!std::ranges::equal(wanted, segments, [](auto want, auto got) { return want == "*" || want == got; })) continue;
    for (size_t n = 0; n < wanted.size(); ++n) {
      if (wanted[n] == "*") call.names.push_back(percent_decode(segments[n]));
    }
    return route;
  }
  throw Fault(FaultKind::not_found, "no_route", "there is no such call: /openapi.yaml lists them");
}

Async<size_t> admit_body(const Route& route, Call& call, std::optional<uint64_t> stated_bytes) {
  const size_t most = route.body == Body::block   ? kMaxBlockBytes
                      : route.body == Body::other ? kMaxBodyBytes
                      : route.body == Body::none  ? kMaxHeaderBytes
                                                  : kMaxRequestBytes;
  if (stated_bytes > most) {
    throw Fault(FaultKind::too_large, "too_large", fmt::format("this call's body may have up to {} bytes", most));
  }
  if (route.body != Body::block) co_return most;

  call.upload = block_path(call);
  // Whoever has given up on it may have meant an earlier dataset of that name.
  if (!call.permit.terms().is_pinned()) call.permit.terms().is_given_up = hang_up_of(call.caller);
  const auto expected = std::make_shared<ExpectedUpload>(ExpectedUpload{call.upload});
  co_await call.deadline->run(call.caller, ExpectedUpload::look_up(call.api.data, expected));
  call.upload = expected->path;
  const size_t wanted = expected->bytes;
  if (stated_bytes.value_or(wanted) != wanted) {
    throw Fault(FaultKind::bad_input, "bad_block",
                fmt::format("the body must be {} bytes, not {}: block {} as float32, with a margin of {} voxels",
                            wanted, *stated_bytes, call.upload.block, kUploadMargin));
  }
  co_return wanted;
}

}  // namespace dlvr
