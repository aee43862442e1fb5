#include "common/net/identity.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "common/base/fault.h"

namespace dlvr {
namespace {

constexpr std::array<std::string_view, 5> kRoleNames = {"anonymous", "holder", "gateway", "admin", "catalog"};

}  // namespace

std::string_view to_string(Role role) { return kRoleNames[static_cast<size_t>(role)]; }

Role parse_role(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  if (found == kRoleNames.end()) throw Fault(FaultKind::bad_input, "bad_role", fmt::format("no role is '{}'", name));
  return static_cast<Role>(found - kRoleNames.begin());
}

}  // namespace dlvr
