#include "holder/store/withdrawals.h"

#include "common/protocol/convert.h"
#include "common/protocol/copy.h"

namespace dlvr {

void Withdrawals::expect(const ConnectionPtr& loader, const wire::BlockSet& blocks) {
  const std::vector<BlockKey> keys = from_wire(blocks);
  if (loaders_.insert(loader).second) loader->on_close([this, loader] { spawn(loop_, withdraw(loader)); });
  for (const BlockKey& key : keys) {
    if (!workers_.store.has(key)) unconfirmed_.try_emplace(key, loader.get());
  }
}

Async<> Withdrawals::reinstate(const wire::BlockSet& blocks) {
  wire::SetAside request;
  for (const BlockKey& key : from_wire(blocks)) {
    const auto found = unconfirmed_.find(key);
    const bool is_being_marked = found != unconfirmed_.end() && found->second == nullptr;
    if (found != unconfirmed_.end() && !is_being_marked) unconfirmed_.erase(found);
    if (is_being_marked || marks_.is_withdrawn(key)) add_key(*request.mutable_take_back(), key);
  }
  if (!request.take_back().empty()) co_await apply(std::move(request));
}

Async<> Withdrawals::withdraw(ConnectionPtr loader) {
  loaders_.erase(loader);
  wire::SetAside request;
  for (auto& [key, putter] : unconfirmed_) {
    if (putter != loader.get()) continue;
    putter = nullptr;
    add_key(*request.mutable_withdrawn(), key);
  }
  if (request.withdrawn().empty()) co_return;
  // Not by a destructor, which would also run when the loop ends, after this has gone.
  std::exception_ptr failure;
  try {
    co_await apply(request);
  } catch (...) {
    failure = std::current_exception();
  }
  for (const BlockKey& key : from_wire(request.withdrawn())) unconfirmed_.erase(key);
  if (failure) std::rethrow_exception(failure);
}

// One thread writes notes, so a mark is made before it is taken back.
Async<> Withdrawals::apply(wire::SetAside request) {
  const auto work = [&] { marks_.apply(request, std::chrono::system_clock::now()); };
  co_await workers_.write_note(work);
}

}  // namespace dlvr
