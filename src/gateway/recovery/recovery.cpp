#include "gateway/recovery/recovery.h"

#include <google/protobuf/util/message_differencer.h>
#include <spdlog/spdlog.h>

#include "catalog/records/deletions.h"
#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/base/secret.h"
#include "gateway/recovery/descriptions.h"
#include "gateway/recovery/missing_holders.h"
#include "gateway/recovery/recover_blocks.h"
#include "gateway/recovery/recover_datasets.h"
#include "gateway/recovery/recover_deletions.h"
#include "gateway/recovery/replaced_holders.h"
#include "gateway/recovery/rivals.h"
#include "gateway/recovery/site_list.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kJoinsEndAfter = 4s;  // For holders that a catalog has forgotten: see holder/store/joiner.h.
constexpr Duration kTurn = 50ms, kRetryPause = 5s, kFillingPatience = 3s;
constexpr Duration kReadPatience = 10s, kWritePatience = 15s;  // Loaders wait 30 s for a gateway's answer.

Fault still_recovering(std::string_view consequence, std::string_view remark) {
  return {FaultKind::unavailable, "recovering",
          fmt::format("the catalog is recovering, so {}: {}", consequence, remark)};
}

void set_member(google::protobuf::RepeatedField<uint32_t>& holders, HolderId holder, bool is_member) {
  const auto found = std::ranges::find(holders, holder);
  if (is_member && found == holders.end()) holders.Add(holder);
  if (!is_member && found != holders.end()) holders.erase(found);
}

// A recovery has ended without these holders, so the rest of its generation need not wait for them.
void carry_over(record::WriteOffs& write_offs, const Context& context) {
  for (const auto& [id, member] : context.roster.members()) {
    if (member.revoked) write_offs.mutable_holders()->erase(id);
  }
  const Directory& directory = context.catalog.directory();
  for (auto& [id, write_off] : *write_offs.mutable_holders()) {
    write_off.set_generation(directory.generation);
    if (!directory.holder_list) continue;
    write_off.set_after_loss(true);
    write_off.set_loss_accepted(true);
  }
}

// Before anything is recorded, since that would take the sign away.
Async<> note_if_emptied(Catalog& catalog, const HolderSurvey& survey) {
  const std::function plan = [](const Directory& directory, Txn& txn) {
    if (was_never_used(directory)) plan_loss(txn);
  };
  if (!survey.datasets.empty() && was_never_used(catalog.directory())) co_await catalog.edit(plan);
}

constexpr const char* kMayBeDrained = "the holders that are up may have been drained";

}  // namespace

Recovery::Recovery(Context& context, Revocations& revocations)
    : context_(context),
      revocations_(revocations),
      inspector_(context),
      passes_(context.node.metrics().counter("dlvr_recovery_passes_total", "How often it has listed the holders.")) {
  context.catalog.on_edition([this] {
    const size_t holders = context_.catalog.directory().holders.size();
    if (std::exchange(holders_, holders) != holders) holders_changed_ = Clock::now();
    if (noticed_.has_value() == context_.catalog.directory().recovering.has_value()) return;
    noticed_ = noticed_ ? std::nullopt : std::optional(Clock::now());
    if (!noticed_) filled_in_by_ = Clock::now() + kFillingPatience;
    spdlog::info("the catalog {}", noticed_ ? "is recovering" : "has recovered");
  });
  context.node.metrics().gauge("dlvr_recovering", "Whether the catalog may lack saved data.",
                               [&context] { return context.catalog.directory().recovering.has_value(); });
  context.node.metrics().gauge("dlvr_recovery_awaits_list", "Whether nothing is served until `dlvr recover` is run.",
                               [this] { return verdict().setback == Setback::unlisted; });
  spawn(context.node.loop(), run());
  spawn(context.node.loop(), keep_noting_replaced_holders(context));
}

void Recovery::start(Permit permit, RecoveryChoices choices) {
  if (!choices.preferred.empty() && !context_.catalog.directory().holders.contains(choices.preferred))
    throw Fault(FaultKind::not_found, "no_such_holder", "no holder is named " + choices.preferred);
  if (asked_) return;
  choices_ = std::move(choices);
  asked_ = std::move(permit);
  progress_.id = fmt::format("{:016x}", random_id());
  progress_.state = "running";
}

RecoveryVerdict Recovery::verdict() const {
  const std::optional<record::Recovering>& state = context_.catalog.directory().recovering;
  if (!state) return {.is_over = true, .knows_names = true, .knows_leavers = true, .reaches_stayers = true};
  return verdict_on(context_, dated(*state, noticed_.value_or(Clock::now())));
}

std::string Recovery::remark() const {
  const std::string adoption = adoption_remark(context_);
  return verdict().remark() + (adoption.empty() ? "" : "; " + adoption) +
         (trouble_.empty() ? "" : " (the last try failed: " + trouble_ + ")");
}

// Context::directs() is false while a recovery awaits the holders.
bool Recovery::is_director() const { return context_.catalog.directory().director == context_.node.config().name; }

Async<> Recovery::add_to(ClusterStatus& status) const {
  co_await context_.notes.await_filled_in(filled_in_by_);
  status.recovering = context_.catalog.directory().recovering.has_value();
  if (!status.recovering) co_return;
  status.recovering_remark = remark();
  status.awaited_holders = verdict().awaited;
}

bool Recovery::is_listing() const {
  if (!context_.catalog.directory().recovering || !context_.catalog.is_up()) return false;
  const RecoveryVerdict now = verdict();
  return !now.to_list.empty() || now.is_over || are_holders_joining();
}

Async<> Recovery::await_listing(Time deadline) {
  while (Clock::now() < deadline && is_listing()) co_await sleep_for(kTurn);
}

bool Recovery::is_hearing_names() const {
  return are_names_in_doubt(context_.catalog.directory()) && noticed_ && Clock::now() < *noticed_ + kReadPatience &&
         is_listing();
}

Async<> Recovery::await_names() {
  while (is_hearing_names()) co_await sleep_for(kTurn);
}

Async<> Recovery::require_back(std::string name, uint32_t timestep, std::optional<DatasetId> id) {
  const Directory& directory = context_.catalog.directory();
  const auto is_settled = [&] {
    if (!directory.recovering || (id && has_deletion(directory, *id))) return true;
    const auto found = directory.datasets.find(name);
    if (found == directory.datasets.end()) return false;
    const DatasetEntry& dataset = *found->second;
    return id.value_or(dataset.id) == dataset.id &&
           (!is_closed(directory, dataset) ||
            (!are_names_in_doubt(directory) && timestep < dataset.description.timesteps));
  };
  if (is_settled()) co_return;
  co_await context_.catalog.catch_up();
  for (const Time deadline = Clock::now() + kReadPatience; !is_settled(); co_await sleep_for(kTurn)) {
    if (Clock::now() >= deadline || !is_listing())
      throw still_recovering("it cannot tell yet what that dataset has", remark());
  }
}

Async<> Recovery::await_first_pass() { return await_listing(noticed_.value_or(Clock::now()) + kReadPatience); }

Async<> Recovery::require_open(DatasetPtr dataset, bool is_repeat) {
  const Directory& directory = context_.catalog.directory();
  const Time deadline = Clock::now() + kWritePatience;
  co_await inspector_.await_idle();
  if (is_closed(directory, *dataset)) co_await await_listing(deadline);
  if (is_closed(directory, *dataset) && (directory.is_lost || !is_repeat))
    throw still_recovering("datasets from before that take no uploads", remark());
  if (!verdict().knows_leavers) co_await await_listing(deadline);
  if (!verdict().knows_leavers) throw still_recovering(kMayBeDrained, remark());
}

Async<> Recovery::require_stayers() {
  if (!verdict().reaches_stayers) co_await await_listing(Clock::now() + kWritePatience);
  if (!verdict().reaches_stayers) throw still_recovering(kMayBeDrained, remark());
}

Async<> Recovery::require_known_names() {
  const Time deadline = Clock::now() + kWritePatience;
  co_await inspector_.await_idle();
  co_await await_listing(deadline);
  if (!verdict().knows_names) throw still_recovering("a forgotten dataset may have that name", remark());
}

bool Recovery::are_holders_joining() const { return Clock::now() < holders_changed_ + kJoinsEndAfter; }

Async<> Recovery::run() {
  std::pair<Revision, RecoveryVerdict> tried;  // Another pass would get no further, unless a holder failed to answer.
  for (Time retry_at;; co_await sleep_for(kTurn)) {
    const Directory& directory = context_.catalog.directory();
    const bool is_ours = directory.recovering && context_.has_reminded_catalog && context_.catalog.is_up() &&
                         (!directory.is_lost || is_director());
    if (!asked_ && !is_ours) continue;
    const std::pair now(directory.recovering_revision, verdict());
    const bool has_failed = !trouble_.empty() || !now.second.to_list.empty() || !now.second.cannot_read.empty();
    if (!asked_ && now == tried && !(has_failed && Clock::now() >= retry_at)) continue;
    tried = now;
    co_await make_passes(asked_);
    retry_at = Clock::now() + kRetryPause;
  }
}

Async<> Recovery::make_passes(std::optional<Permit> asked) {
  try {
    for (bool is_done = false; !is_done;) is_done = co_await make_pass(asked);
    if (asked) co_await context_.notes.await_filled_in(filled_in_by_);
    trouble_.clear();
  } catch (const Fault& fault) {
    trouble_ = fault.what();
    spdlog::info("recovering: {}", trouble_);
  }
  for (const std::string& warning : progress_.warnings) spdlog::info("recovering: {}", warning);
  if (!asked) co_return;
  asked_.reset();
  report_ = std::exchange(progress_, {});
  std::erase_if(report_.absent_holders,
                [this](const std::string& name) { return context_.catalog.directory().holders.at(name).drained(); });
  report_.failure = trouble_;
  report_.state = trouble_.empty() ? "done" : "failed";
  report_.awaited_holders = verdict().awaited;
  report_.awaits_list = verdict().setback == Setback::unlisted;
  for (const auto& [name, dataset] : context_.catalog.directory().datasets) {
    if (context_.catalog.directory().hidden.contains(dataset->id)) {
      std::erase(report_.deleted, own_name(*dataset));
    } else if (is_sealed(context_.catalog.directory(), *dataset)) {
      report_.sealed.push_back(name);
    }
  }
  warn_of_holders_kept_out(context_.catalog.directory(), report_);
  if (const std::string adoption = adoption_remark(context_); !adoption.empty()) report_.warnings.push_back(adoption);
  if (context_.catalog.directory().recovering) report_.recovering_remark = verdict().remark();
}

// Gives false if it must be made again at once.
Async<bool> Recovery::make_pass(const std::optional<Permit>& asked) {
  const Permit permit = asked.value_or(Permit::of_cluster());
  const Directory& directory = context_.catalog.directory();
  progress_.begin_pass();
  passes_.add(1);
  co_await context_.catalog.catch_up();
  const Revision began_in = directory.recovering_revision;
  const RecoveryChoices choices = asked ? choices_ : RecoveryChoices();
  co_await record_forgotten_holders(context_, permit);
  co_await follow_site_list(context_.catalog, permit);
  HolderSurvey survey = co_await survey_holders(context_, progress_);
  co_await context_.catalog.catch_up();
  if (const auto preferred = directory.holders.find(choices.preferred); preferred != directory.holders.end())
    survey.preferred = preferred->second.id();
  co_await adopt_if_shared(context_.catalog, survey);
  co_await note_if_emptied(context_.catalog, survey);
  co_await hide_deleted(context_, revocations_, permit, survey, progress_);
  if (are_holders_joining() && (directory.is_lost || has_newer_datasets(directory, survey))) {
    co_await sleep_for(holders_changed_ + kJoinsEndAfter - Clock::now());
    co_return false;
  }
  if (awaits_holders(directory) && !verdict_on_answers(context_, survey, progress_).knows_deletions) co_return true;
  co_await question_record(context_, permit, survey, questioned_, progress_);
  co_await recover_datasets(context_, revocations_, permit, survey, progress_);
  if (!asked && directory.is_lost && !is_director()) co_return true;
  co_await describe_or_warn(context_, permit, survey, choices.description, progress_);
  const std::optional<std::set<std::string>> all_names;
  if (asked) co_await give_names_back(context_, revocations_, permit, all_names, progress_);
  const uint64_t blocks_before = progress_.blocks;
  co_await recover_blocks(context_, permit, survey, asked.has_value(), progress_);
  if (directory.is_lost || progress_.blocks > blocks_before) co_await ask_for_audits(context_.catalog);
  co_await reopen_former_drains(context_.catalog);
  co_return co_await record_pass(survey, began_in);
}

// Notes which holders are listed now, or ends the state. Gives false if someone has changed that meanwhile.
Async<bool> Recovery::record_pass(const HolderSurvey& survey, Revision began_in) {
  bool counts = true;
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    counts = !directory.recovering || directory.recovering_revision == began_in;
    if (!directory.recovering || !counts) return;
    record::Recovering state = dated(*directory.recovering, noticed_.value_or(Clock::now()));
    record::WriteOffs write_offs = directory.write_offs;
    for (const HolderId holder : survey.answered) {
      if (is_absent(context_, holder, progress_)) continue;
      const bool is_put_off = survey.put_off.contains(holder), is_unreadable = survey.unreadable.contains(holder);
      const bool is_unsettled = survey.rivals.contains(holder) || (is_put_off && directory.is_lost);
      set_member(*state.mutable_put_off(), holder, is_unsettled);
      set_member(*state.mutable_refilling(), holder, survey.refilling.contains(holder));
      set_member(*state.mutable_unreadable(), holder, is_unreadable);
      set_member(*state.mutable_with_gaps(), holder,
                 survey.with_gaps.contains(holder) || (is_put_off && !directory.is_lost));
      if (is_unreadable || is_unsettled || is_kept_out(directory, holder)) continue;
      set_member(*state.mutable_listed(), holder, true);
      write_offs.mutable_holders()->erase(holder);
    }
    const bool is_over = verdict_on(context_, state).is_over;
    if (is_over) carry_over(write_offs, context_);
    if (!google::protobuf::util::MessageDifferencer::Equals(write_offs, directory.write_offs))
      txn.puts.push_back({keys::kWriteOffs, write_offs.SerializeAsString()});
    if (is_over) {
      txn.deletes = {{keys::kRecovering}, {keys::kLost}, {keys::kNamesInDoubt}, {keys::kHolderList}};
    } else if (state.SerializeAsString() != directory.recovering->SerializeAsString()) {
      txn.puts.push_back({keys::kRecovering, state.SerializeAsString()});
    }
  };
  co_await context_.catalog.edit(plan);
  co_return counts;
}

}  // namespace dlvr
