#include "gateway/cluster/member_names.h"

#include "common/node/catalog_terms.h"

namespace dlvr {

void require_no_member(const Context& context, const std::string& name) {
  const auto& holders = context.catalog.directory().holders;
  if (holders.contains(name) && !holders.at(name).address().empty()) return;
  for (size_t n = 0; n < context.node.config().catalog.endpoints.size(); ++n) {
    if (name != catalog_member_name(n)) continue;
    throw Fault(FaultKind::conflict, "not_a_holder",
                name + " is a catalog member, and only holders can be revoked: if its keys are lost, make a new site");
  }
}

}  // namespace dlvr
