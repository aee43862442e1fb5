#include "catalog/member/environment.h"

#include <boost/algorithm/string/predicate.hpp>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <string_view>

namespace dlvr {
namespace {

// etcd reads any of its flags from ETCD_FLAG_NAME. It stops if the flag is given too, and obeys otherwise.
constexpr std::array<std::string_view, 5> kAllowed = {"ETCD_HEARTBEAT_INTERVAL", "ETCD_ELECTION_TIMEOUT",
                                                      "ETCD_BACKEND_BATCH_INTERVAL", "ETCD_CIPHER_SUITES",
                                                      "ETCD_UNSUPPORTED_ARCH"};

bool misleads_etcd(std::string_view name) {
  if (std::ranges::count(kAllowed, name) > 0) return false;
  return boost::iends_with(name, "_proxy") || name.starts_with("ETCD_") || name.starts_with("ETCDCTL_") ||
         name.starts_with("GRPC_");
}

}  // namespace

std::vector<std::string> prepare_environment_for_etcd() {
  std::vector<std::string> names;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry, name = text.substr(0, text.find('='));
    if (misleads_etcd(name)) names.emplace_back(name);
  }
  for (const std::string& name : names) unsetenv(name.c_str());
  setenv("GOMAXPROCS", "4", 0);  // More threads only add wake-ups at the catalog's rate of writes.
  return names;
}

}  // namespace dlvr
