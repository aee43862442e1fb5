#pragma once

#include "gateway/cluster/context.h"

namespace dlvr {

// Throws a Fault if a name that was given for a holder is that of a catalog member.
void require_no_member(const Context& context, const std::string& name);

}  // namespace dlvr
