#pragma once

#include <map>
#include <string>

#include "gateway/access/permit.h"
#include "gateway/cluster/context.h"

namespace dlvr {

// Signs the grants with which loaders put blocks on holders. Each names its token, and is good only until that token
// is lost: so this also keeps every holder told of those (wire::Writers).
class WriteGrants {
 public:
  explicit WriteGrants(Context& context);

  // It lasts at least Context::kGrantLifetime.
  std::string grant(const TimestepKey& timestep, const Permit& permit);

  // Returns once the holders that answer have the present list.
  Async<> tell_holders();

 private:
  wire::Writers writers();
  Async<> tell(HolderId holder);

  Context& context_;
  wire::Writers told_;
  wire::Writers revoked_;  // Each holder that connects is told, and finding them takes a walk over all.
  Revision revoked_edition_ = 0;
  // Signing takes a millisecond of the loop, so grants are used again for a while.
  std::map<std::pair<TimestepKey, std::string>, std::string> grants_;
  Time grants_expire_;
};

}  // namespace dlvr
