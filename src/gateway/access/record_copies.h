#pragma once

#include <map>
#include <set>
#include <string>

#include "common/net/grant.h"
#include "gateway/access/catalog_memory.h"

namespace dlvr {

// Gives a few holders a signed copy of a gateway's CatalogMemory, in case the catalog goes back and every gateway loses
// its disk too. A copy is replaced only by a gateway that has learnt from it. See
// journal/bugs/tokens-and-drains-lost-with-the-gateways.md.
class RecordCopies {
 public:
  RecordCopies(Context& context, CatalogMemory& memory);

  // Returns once those holders have all that the replica shows, or have had a moment for it.
  Async<> spread();

 private:
  std::set<HolderId> keepers() const;
  const std::string& own_copy();
  void start_update(HolderId holder, bool is_keeper);
  Async<> update(HolderId holder, bool is_keeper);
  Async<> learn(std::string copy);
  Async<> run();

  Context& context_;
  CatalogMemory& memory_;
  GrantChecker grants_;
  std::string content_, copy_;
  std::map<HolderId, uint64_t> learnt_;  // The checksum of each holder's copy, as read on its present connection.
  std::set<HolderId> updating_;
  Signal updated_;
};

}  // namespace dlvr
