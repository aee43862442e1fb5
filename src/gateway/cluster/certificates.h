#pragma once

#include <map>
#include <string>

#include "gateway/cluster/context.h"

namespace dlvr {

// When the first of a gateway's certificates expires, in seconds since 1970.
int64_t own_certificate_expiry(const NodeConfig& config);

// When the certificates of this gateway, the holders, and the catalog members that it reaches, expire. By name, or
// for a member by address, in seconds since 1970.
std::map<std::string, int64_t> certificate_expiries(const Context& context);

// Adds a metric, and a daily warning while a certificate is due for renewal.
void watch_certificates(Context& context);

}  // namespace dlvr
