#include "gateway/api/derivation_route.h"

#include "common/protocol/append_request.h"
#include "common/protocol/dataset_json.h"
#include "gateway/api/change_route.h"
#include "gateway/api/making.h"
#include "gateway/api/reduction_route.h"
#include "gateway/reduce/request.h"

namespace dlvr {
namespace {

// Of the time, roughly.
constexpr double kCheckingShare = 0.05;

// Raise it when a function's bits change. 1 made logarithms and powers exact.
constexpr uint32_t kArithmetic = 1;

bool has_changed_bits(const wire::Formula::Step& step) {
  using wire::Formula;
  return std::ranges::count(std::array{Formula::EXP, Formula::LOG, Formula::LOG10, Formula::POWER}, step.operation()) >
         0;
}

struct Derivation {
  Derivation() = default;
  Derivation(std::string name, const Json& json) : dataset{.name = std::move(name), .arithmetic = kArithmetic} {
    const JsonField request(json);
    request.allow_only({"expression", "field", "units", "timesteps", "progress"});
    validate_name(dataset.name);
    formula = parse_formula(request["expression"], inputs);
    if (inputs.names.empty()) request["expression"].refuse("must read a dataset");
    dataset.expression = request["expression"].text();
    const auto field = request.find("field"), units = request.find("units"), progress = request.find("progress");
    if (field) dataset.field = field->text();
    if (units) dataset.units = units->text();
    wants_progress = progress && progress->boolean();
    if (const auto stated = request.find("timesteps")) timesteps = timesteps_of(*stated);
  }

  // It has the grid, units and times of the first input that states them, as far as all of them have timesteps.
  void describe(std::span<const DatasetState> sources) {
    const Dataset& first = sources[0].description;
    dataset.geometry = first.geometry;
    dataset.refined = first.refined;
    dataset.timesteps = first.timesteps;
    dataset.beside = first.name;
    std::vector<uint32_t> ready = sources[0].ready;
    for (const DatasetState& source : sources) {
      dataset.inputs.push_back(source.id);
      if (dataset.length_units.empty()) dataset.length_units = source.description.length_units;
      if (dataset.periodic.empty()) dataset.periodic = source.description.periodic;
      if (dataset.times.empty() && !source.description.times.empty()) {
        dataset.times = source.description.times;
        dataset.time_units = source.description.time_units;
      }
      dataset.timesteps = std::min(dataset.timesteps, source.description.timesteps);
      std::erase_if(ready, [&](uint32_t timestep) { return !std::ranges::binary_search(source.ready, timestep); });
    }
    if (!dataset.times.empty()) dataset.times.resize(dataset.timesteps);
    validate(dataset);
    if (timesteps.empty()) timesteps = ready.empty() ? std::vector<uint32_t>{0} : ready;
  }

  // Sets aside what an earlier call has done, and gives what the dataset has to grow by.
  std::optional<AppendRequest> carry_on(const DatasetState& earlier) {
    const Dataset& before = earlier.description;
    const auto is_ready = [&](uint32_t timestep) { return std::ranges::binary_search(earlier.ready, timestep); };
    std::ranges::copy_if(timesteps, std::back_inserter(ready_before), is_ready);
    std::erase_if(timesteps, is_ready);
    // The first call has settled what its words mean.
    inputs.hyphenated.clear();
    inputs.built_in.clear();
    if (dataset.field.empty()) dataset.field = before.field;
    if (dataset.units.empty()) dataset.units = before.units;
    dataset.beside.clear();
    if (before.times.empty()) dataset.times.clear();
    dataset.length_units = before.length_units;
    dataset.time_units = before.time_units;
    std::optional<AppendRequest> growth;
    if (dataset.timesteps > before.timesteps) {
      growth.emplace(dataset.times.empty() ? Json{{"first_timestep", 0}, {"count", dataset.timesteps}}
                                           : Json{{"times", dataset.times}});
      dataset.timesteps = before.timesteps;
      if (!dataset.times.empty()) dataset.times.resize(before.timesteps);
    }
    require_same_description(before, earlier.description.timesteps, dataset);
    if (before.arithmetic != kArithmetic && !timesteps.empty() &&
        std::ranges::any_of(formula.steps(), has_changed_bits)) {
      throw Fault(FaultKind::conflict, "dataset_exists",
                  "expression: another release began this dataset, and rounded logarithms and powers otherwise. Derive "
                  "it under a new name, or delete it first.");
    }
    return growth;
  }

  Dataset dataset;
  FormulaInputs inputs;
  wire::Formula formula;
  std::vector<uint32_t> timesteps, ready_before;
  bool wants_progress = false;
};

// What a reduction would refuse, such as values beyond float32, is refused before anything is made.
Async<> rehearse(DataService& data, const Derivation& derivation, ReductionHooks hooks) {
  if (derivation.timesteps.empty()) co_return;
  ReductionRequest statistics(Json{{"kind", "statistics"}, {"dataset", derivation.dataset.expression}});
  statistics.is_to_be_saved = true;
  statistics.timesteps = derivation.timesteps;
  statistics.inputs = derivation.inputs;
  for (size_t n = 0; n < derivation.inputs.names.size(); ++n)
    statistics.input_ids[derivation.inputs.names[n]] = derivation.dataset.inputs[n];
  hooks.tick = [tick = hooks.tick](double done) { return tick(kCheckingShare * done); };
  hooks.send = [](const std::string&) -> Async<> { co_return; };
  co_await data.reduce(statistics, hooks);
}

Async<> derive_all(Call& call, const Derivation& derivation, BlockPath path, const ReductionHooks& hooks) {
  DataService& data = call.api.data;
  for (size_t n = 0; n < derivation.timesteps.size(); ++n) {
    path.timestep = derivation.timesteps[n];
    const std::function tick = [&](double done) {
      return hooks.tick(std::lerp(kCheckingShare, 1.0, (n + done) / derivation.timesteps.size()));
    };
    co_await data.derive(path, derivation.formula, call.permit, tick);
  }
  // These may have lost blocks. They come last, so that one which cannot be restored keeps no new one back.
  for (const uint32_t timestep : derivation.ready_before) {
    path.timestep = timestep;
    const std::function tick = [&](double) { return hooks.tick(1); };
    co_await data.derive(path, derivation.formula, call.permit, tick);
  }
}

}  // namespace

Async<Answer> post_derivation(Call& call) {
  DataService& data = call.api.data;
  call.permit.terms().is_given_up = hang_up_of(call.caller);
  const Tally share = call.api.quotas.open_stream(call.permit.token_hash());
  const auto parse = [&] { return Derivation(call.names[0], parse_json(call.body, "the request")); };
  Derivation derivation = co_await call.off_loop(parse);
  const ReductionHooks hooks = hooks_for(call, derivation.wants_progress);
  const FairShare::Share turn = co_await turn_to_reduce(call, hooks);

  const std::optional<DatasetState> earlier = co_await find_begun(call);
  std::vector<DatasetState> sources;
  for (const std::string& name : derivation.inputs.names) {
    const BlockPath path{name};
    Async<DatasetState> source = derivation.timesteps.empty() ? data.whole_dataset(path) : data.dataset(path);
    sources.push_back(co_await std::move(source));
  }
  const auto plan = [&] {
    derivation.describe(sources);
    return earlier ? derivation.carry_on(*earlier) : std::nullopt;
  };
  const std::optional<AppendRequest> growth = co_await call.off_loop(plan);
  co_await rehearse(data, derivation, hooks);

  call.require_wanted();
  BlockPath path{.dataset = call.names[0]};
  if (earlier) {
    path.dataset_id = earlier->id;  // If that has been deleted since, the plan is void.
  } else {
    const DatasetState created = co_await data.create_dataset(derivation.dataset, call.permit);
    path.dataset_id = created.id;
  }
  co_await keep_to(call, *path.dataset_id, derivation.wants_progress);
  if (growth) co_await data.append(path.dataset, *growth, DataService::Filler::derivation, call.permit);
  std::exception_ptr failure;
  try {
    co_await derive_all(call, derivation, path, hooks);
  } catch (const Fault& fault) {
    if (fault.kind != FaultKind::unavailable) throw;
    failure = std::current_exception();
  }
  if (failure) {
    co_await require_sources_there(call, sources);
    std::rethrow_exception(failure);
  }
  co_return co_await answer_made(call);
}

}  // namespace dlvr
