#include "common/protocol/admin.h"

#include <array>

#include "common/base/fault.h"

namespace dlvr {

const char* to_string(Rights rights) {
  constexpr std::array kNames = {"read", "write", "admin"};
  return kNames.at(static_cast<size_t>(rights));
}

Rights parse_rights(const std::string& text) {
  for (const Rights rights : {Rights::read, Rights::write, Rights::admin}) {
    if (text == to_string(rights)) return rights;
  }
  throw Fault(FaultKind::bad_input, "bad_input", "rights: must be read, write or admin");
}

void to_json(nlohmann::json& json, Rights rights) { json = to_string(rights); }

void from_json(const nlohmann::json& json, Rights& rights) { rights = parse_rights(json.get<std::string>()); }

}  // namespace dlvr
