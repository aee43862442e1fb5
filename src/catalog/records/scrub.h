#pragma once

#include <functional>

#include "catalog/records/catalog.h"
#include "catalog/records/member_watch.h"

namespace dlvr {

// Slowly reads every record from every member, again and again, so that Etcd finds the damage that nobody else reads.
// Gives the pages that 0.2.0 wrote their checksums. Rests while `is_in_charge` gives false. Never returns.
Async<> scrub_catalog(Catalog& catalog, const MemberWatch& members, std::function<bool()> is_in_charge);

}  // namespace dlvr
