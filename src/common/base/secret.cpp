#include "common/base/secret.h"

#include <fmt/format.h>
#include <unistd.h>

#include <array>

#include "common/base/check.h"

namespace dlvr {

std::string random_secret() {
  std::array<unsigned char, 32> bytes{};
  DLVR_CHECK(getentropy(bytes.data(), bytes.size()) == 0);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

uint64_t random_id() {
  uint64_t id = 0;
  while (id == 0) DLVR_CHECK(getentropy(&id, sizeof id) == 0);
  return id;
}

}  // namespace dlvr
