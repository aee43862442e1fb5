#include "gateway/api/fair_share.h"

#include <algorithm>

namespace dlvr {

struct FairShare::State {
  struct Claim {
    size_t amount = 0;
    uint64_t number = 0;  // In order of arrival.
    bool granted = false;
    Signal woken;
  };
  struct Account {
    size_t held = 0;
    std::list<std::shared_ptr<Claim>> waiting;
  };

  // The one whose claim comes next, leaving out those who have their share.
  Account* next_in_line(size_t free) {
    const auto rank = [](const Account& account) { return std::pair(account.held, account.waiting.front()->number); };
    Account* best = nullptr;
    for (auto& [user, account] : accounts) {
      if (account.waiting.empty()) continue;
      const size_t amount = account.waiting.front()->amount;
      if (account.held > 0 && !may_grow(account.held + amount, free - std::min(free, amount))) continue;
      if (best == nullptr || rank(account) < rank(*best)) best = &account;
    }
    return best;
  }

  void grant_waiting() {
    while (capacity) {
      const size_t free = std::max(capacity(), held) - held;
      Account* account = next_in_line(free);
      if (account == nullptr || (held > 0 && account->waiting.front()->amount > free)) break;
      Claim& claim = *account->waiting.front();
      account->held += claim.amount;
      held += claim.amount;
      claim.granted = true;
      claim.woken.notify_all();
      account->waiting.pop_front();
    }
  }

  void leave(const std::string& user, const std::shared_ptr<Claim>& claim) {
    Account& account = accounts.at(user);
    if (claim->granted) {
      account.held -= claim->amount;
      held -= claim->amount;
    } else {
      account.waiting.remove(claim);
    }
    if (account.held == 0 && account.waiting.empty()) accounts.erase(user);
    grant_waiting();
  }

  std::function<size_t()> capacity;  // Empty once the FairShare is gone.
  MayGrow may_grow;
  std::map<std::string, Account> accounts;
  size_t held = 0;
  uint64_t claims = 0;
};

FairShare::FairShare(std::function<size_t()> capacity, MayGrow may_grow)
    : state_(std::make_shared<State>(State{std::move(capacity), std::move(may_grow)})) {}

FairShare::~FairShare() { state_->capacity = nullptr; }

Async<FairShare::Share> FairShare::take(std::string user, size_t amount, Time deadline) {
  const auto claim = std::make_shared<State::Claim>();
  claim->amount = std::max<size_t>(amount, 1);
  claim->number = ++state_->claims;
  state_->accounts[user].waiting.push_back(claim);
  Share share(claim.get(), [state = state_, user, claim](const void*) { state->leave(user, claim); });
  state_->grant_waiting();
  if (!claim->granted) co_await claim->woken.wait(deadline);
  co_return claim->granted ? std::move(share) : nullptr;
}

size_t FairShare::held() const { return state_->held; }

bool FairShare::others_wait(const std::string& user) const {
  return std::ranges::any_of(state_->accounts,
                             [&](const auto& entry) { return entry.first != user && !entry.second.waiting.empty(); });
}

}  // namespace dlvr
