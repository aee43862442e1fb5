#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

namespace dlvr {

// `anonymous` is a client without a certificate. It may only do what a grant allows (common/net/grant.h).
enum class Role : uint8_t { anonymous, holder, gateway, admin, catalog };

std::string_view to_string(Role role);

// Throws a Fault on an unknown name.
Role parse_role(std::string_view name);

class Roles {
 public:
  constexpr Roles(Role role) : bits_(bit(role)) {}
  constexpr Roles(std::initializer_list<Role> roles) {
    for (const Role role : roles) bits_ |= bit(role);
  }
  constexpr bool contains(Role role) const { return (bits_ & bit(role)) != 0; }

 private:
  static constexpr unsigned bit(Role role) { return 1U << static_cast<unsigned>(role); }
  unsigned bits_ = 0;
};

// Who a node is, as its certificate proves.
struct Identity {
  std::string name;
  Role role = Role::anonymous;
  std::string group;
  int64_t expires_s = 0;  // When the certificate does, in seconds since 1970. It is no part of who the node is.

  bool operator==(const Identity& other) const {
    return name == other.name && role == other.role && group == other.group;
  }
};

}  // namespace dlvr
