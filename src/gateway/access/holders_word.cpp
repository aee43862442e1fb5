#include "gateway/access/holders_word.h"

#include <spdlog/spdlog.h>

#include "common/net/parallel.h"
#include "common/protocol/evidence.pb.h"
#include "common/protocol/lost_tokens.h"

namespace dlvr {

constexpr Duration kAnswerPatience = std::chrono::seconds(5);

Async<HoldersWord> ask_for_lost_tokens(Roster& roster) {
  std::vector<HolderId> holders;
  for (const auto& [id, member] : roster.members()) {
    if (!member.draining) holders.push_back(id);
  }
  HoldersWord word;
  word.asked.insert(holders.begin(), holders.end());
  const wire::AskLostTokens question;
  const std::function ask = [&](size_t n) -> Async<> {
    try {
      const auto reply = co_await roster.call<wire::LostTokens>(holders[n], question, Lane::control, kAnswerPatience);
      word.lost_tokens.insert(reply.message.hashes().begin(), reply.message.hashes().end());
      word.heard.insert(holders[n]);
    } catch (const Fault& fault) {
      spdlog::debug("asking a holder for lost tokens: {}", fault.what());
    }
  };
  if (!holders.empty()) co_await for_each_index(holders.size(), holders.size(), ask);
  co_return word;
}

Async<std::set<std::string>> ask_for_holders_in_use(Roster& roster, std::set<HolderId>& asked) {
  const std::vector<HolderId> holders(asked.begin(), asked.end());
  std::set<std::string> names, draining;
  const wire::ReadHolderList question;
  const std::function ask = [&](size_t n) -> Async<> {
    try {
      const auto reply = co_await roster.call<wire::HolderList>(holders[n], question, Lane::control, kAnswerPatience);
      for (const wire::HolderList::Holder& other : reply.message.holders())
        (other.draining() ? draining : names).insert(other.name());
    } catch (const Fault& fault) {
      spdlog::debug("reading a holder's list of holders: {}", fault.what());
      asked.erase(holders[n]);
    }
  };
  if (!holders.empty()) co_await for_each_index(holders.size(), holders.size(), ask);
  std::erase_if(names, [&](const std::string& name) { return draining.contains(name); });
  co_return names;
}

}  // namespace dlvr
