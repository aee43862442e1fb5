// Which etcd may run on which catalog. See journal/etcd-versions.md.
#pragma once

#include <compare>
#include <optional>
#include <string>
#include <string_view>

namespace dlvr {

// 3.SERIES.PATCH
struct EtcdVersion {
  int series = 0, patch = 0;

  // The first version in a text. Nothing if there is none, or if it is older than any that dlvr has run on: etcd calls
  // a catalog 3.0 until it has heard from all its members.
  static std::optional<EtcdVersion> find_in(std::string_view text);

  std::string to_string() const;
  auto operator<=>(const EtcdVersion&) const = default;
};

// The only series that release 0.5.0 and earlier ran on.
constexpr EtcdVersion kFirstEtcd{4, 0};

// What has made a disk, or serves a quorum.
struct CatalogVersion {
  EtcdVersion server;
  // etcd's "cluster version". It rises once every member runs a later series, and never falls.
  std::optional<EtcdVersion> catalog;
};

// From the output of `etcd --version`. Throws a Fault unless dlvr runs on it.
EtcdVersion supported_etcd(std::string_view output);

// That of the etcd on the PATH, likewise.
EtcdVersion installed_etcd();

// Throws a Fault, which says what to install, unless `own` may take over from `found`. `what` names where that was.
void require_next_etcd(EtcdVersion own, const CatalogVersion& found, std::string_view what);

}  // namespace dlvr
