#include "gateway/api/change_route.h"

#include "common/net/result_by.h"
#include "gateway/access/timely_edit.h"
#include "gateway/api/caller.h"

namespace dlvr {
namespace {

// A long description goes to the catalog as text, and comes back.
constexpr double kSlowestCatalogBytesPerS = 20e3;

Async<Answer> answer_or_outdated(std::shared_ptr<Call> call, Async<Answer> (*answer)(Call&)) {
  try {
    co_return co_await answer(*call);
  } catch (const Outdated& outdated) {
    co_return refusal_answer(outdated);
  }
}

// A call that may outlive its exchange.
struct Detached {
  static Async<> run(std::shared_ptr<Detached> self, Async<Answer> (*answer)(Call&)) {
    self->answer = co_await answer(self->call);
  }

  std::shared_ptr<Caller> caller;
  Call call;
  Answer answer;
};

}  // namespace

std::function<bool()> hang_up_of(Caller& caller) {
  return [caller = caller.shared_from_this()] { return caller->has_hung_up(); };
}

Async<Answer> carry_out(Call& call, Async<Answer> (*answer)(Call&)) {
  const Time deadline = Clock::now() + kLongestChange + from_seconds(call.body.size() / kSlowestCatalogBytesPerS);
  call.permit.terms().is_given_up = [deadline, has_hung_up = hang_up_of(call.caller)] {
    return Clock::now() > deadline || has_hung_up();
  };

  // What has reached the catalog must still be told to the holders, so the work outlives the answer.
  const auto owned = std::make_shared<Call>(std::move(call));
  const std::function work = [caller = owned->caller.shared_from_this(), owned, answer](size_t) {
    return answer_or_outdated(owned, answer);
  };
  std::optional<Answer> answered = co_await result_by(deadline, work);
  if (answered) co_return std::move(*answered);
  throw Fault(FaultKind::unavailable, "outcome_unknown",
              "this change may or may not have been made: the cluster did not confirm it in time");
}

Async<Answer> answer_in_time(Call& call, Async<Answer> (*answer)(Call&)) {
  const auto detached = std::make_shared<Detached>(Detached{call.caller.shared_from_this(), std::move(call)});
  co_await detached->call.deadline->run(*detached->caller, Detached::run(detached, answer));
  call.transfer = std::move(detached->call.transfer);  // NOLINT(bugprone-use-after-move)
  co_return std::move(detached->answer);
}

Async<Answer> save_in_time(Call& call, Async<Answer> (*answer)(Call&)) {
  const auto may_be_saved = std::make_shared<bool>();
  Terms& terms = call.permit.terms();
  terms.stop = call.deadline->stop();
  terms.on_commit = [may_be_saved] { *may_be_saved = true; };
  try {
    co_return co_await answer_in_time(call, answer);
  } catch (const Fault& fault) {
    if (!*may_be_saved || fault.kind != FaultKind::unavailable) throw;
    throw Fault(FaultKind::unavailable, "outcome_unknown",
                std::string("the blocks may or may not have been saved, so send them again: ") + fault.what());
  }
}

}  // namespace dlvr
