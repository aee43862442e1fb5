// One gateway at a time directs repair. That only saves duplicate work: nothing's safety depends on it.
#pragma once

#include <functional>
#include <string>

#include "catalog/records/catalog.h"

namespace dlvr {

// Makes this gateway the directory's `director` whenever there is none, or `would_do_better` has held for a while, and
// keeps it so until `keys_end`, when holders begin to refuse its grants.
Async<> stand_for_director(Catalog& catalog, std::string name, std::function<bool()> would_do_better,
                           std::chrono::sys_seconds keys_end);

}  // namespace dlvr
