#include "gateway/api/copy_route.h"

#include <fmt/core.h>

#include "common/net/time_slice.h"
#include "common/protocol/dataset_json.h"
#include "gateway/api/change_route.h"
#include "gateway/api/making.h"
#include "gateway/api/reduction_route.h"

namespace dlvr {
namespace {

struct CopyRequest {
  CopyRequest() = default;
  CopyRequest(std::string new_name, const Json& json) : name(std::move(new_name)) {
    const JsonField request(json);
    request.allow_only({"source", "beside", "progress"});
    source = request["source"].text();
    validate_name(name);
    validate_name(source);
    if (source == name) request["source"].refuse("must be another dataset than the copy");
    if (const auto stated = request.find("beside")) beside = stated->text();
    if (const auto stated = request.find("progress")) wants_progress = stated->boolean();
  }

  std::string name, source, beside;
  bool wants_progress = false;
};

// The copy of a derived dataset is an ordinary one too.
Dataset description_of_copy(const DatasetState& source, const CopyRequest& request) {
  Dataset copy = source.description;
  copy.name = request.name;
  copy.beside = request.beside;
  copy.copied_from = source.id;
  copy.expression.clear();
  copy.inputs.clear();
  copy.arithmetic = 0;
  return copy;
}

// The timesteps that the source has gained since the copy began. Throws if the copy has other times for them.
std::optional<AppendRequest> growth_of(const Dataset& source, Dataset copy) {
  const bool grows = source.timesteps > copy.timesteps;
  Json json =
      source.times.empty() ? Json{{"first_timestep", 0}, {"count", source.timesteps}} : Json{{"times", source.times}};
  if (grows && source.conversion) json["conversion"] = to_json(source)["conversion"];
  const AppendRequest growth(std::move(json));
  growth.add_to(copy);
  return grows ? std::optional(growth) : std::nullopt;
}

Async<DatasetState> find_or_create_copy(Call& call, const DatasetState& source, const CopyRequest& request) {
  std::optional<DatasetState> copy = co_await find_begun(call);
  if (!copy) {
    call.require_wanted();
    const Dataset description = description_of_copy(source, request);
    copy = co_await call.api.data.create_dataset(description, call.permit);
  }
  if (copy->description.copied_from != source.id) {
    throw Fault(FaultKind::conflict, "dataset_exists",
                fmt::format("\"{}\" exists, and is no copy of the present \"{}\": choose another name", request.name,
                            request.source));
  }
  if (!request.beside.empty() && request.beside != copy->description.beside) {
    throw Fault(FaultKind::conflict, "dataset_exists",
                fmt::format("beside: the copy was not put beside {}. Use `dlvr dataset move`.", request.beside));
  }
  co_return std::move(*copy);
}

}  // namespace

Async<Answer> post_copy(Call& call) {
  DataService& data = call.api.data;
  call.permit.terms().is_given_up = hang_up_of(call.caller);
  const Tally share = call.api.quotas.open_stream(call.permit.token_hash());
  const auto parse = [&] { return CopyRequest(call.names[0], parse_json(call.body, "the request")); };
  const CopyRequest request = co_await call.off_loop(parse);
  const ReductionHooks hooks = hooks_for(call, request.wants_progress);
  const FairShare::Share turn = co_await turn_to_reduce(call, hooks);

  BlockPath from{.dataset = request.source};
  const DatasetState source = co_await data.whole_dataset(from);
  from.dataset_id = source.id;
  const DatasetState copy = co_await find_or_create_copy(call, source, request);
  BlockPath to{.dataset = request.name, .dataset_id = copy.id};
  co_await keep_to(call, copy.id, request.wants_progress);
  const auto compare = [&] { return growth_of(source.description, copy.description); };
  const std::optional<AppendRequest> growth = co_await call.off_loop(compare);

  const uint32_t timesteps = source.description.timesteps;
  size_t left_out = 0;
  std::exception_ptr failure;
  try {
    if (growth) co_await data.append(to.dataset, *growth, DataService::Filler::uploads, call.permit);
    for (TimeSlice slice; to.timestep < timesteps; from.timestep = ++to.timestep) {
      const std::function tick = [&](double done) { return hooks.tick((to.timestep + done) / timesteps); };
      left_out += co_await data.copy(from, to, call.permit, tick);
      co_await slice.yield_if_spent();
    }
  } catch (const Fault& fault) {
    failure = std::current_exception();
    if (fault.reason == "sealed") {
      // The usual advice would be to copy this unfinished copy.
      throw Fault(
          fault.kind, fault.reason,
          fmt::format("the copy \"{0}\" is sealed, since it was made before a loss of the catalog, and it lacks "
                      "part of \"{1}\". Copy that to another name: `dlvr dataset copy {1} NEW`",
                      request.name, request.source));
    }
    if (fault.kind != FaultKind::unavailable) throw;
  }
  if (failure || left_out > 0) co_await require_sources_there(call, std::span(&source, 1));
  if (failure) std::rethrow_exception(failure);
  if (left_out > 0) {
    throw Fault(FaultKind::unavailable, "no_live_copy",
                fmt::format("{} blocks of \"{}\" have no live copy, and all others are copied. Repeat this once their "
                            "holders are back, or upload them to \"{}\".",
                            left_out, request.source, request.name));
  }
  data.require_wholly_known(source.id);
  co_return co_await answer_made(call);
}

}  // namespace dlvr
