#include "catalog/member/etcd_version.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "common/base/fault.h"
#include "common/node/child.h"

namespace dlvr {
namespace {

// This program reads and writes etcd's own log, whose format may change with any series.
constexpr int kLastSeries = 7;
// Before it, a crash could leave a member of 3.5 with other records or revisions than the rest.
constexpr EtcdVersion kFirstSound35{5, 6};
// 3.6 takes the list of members from the database. Before this version, that had removed members and stale learners.
constexpr EtcdVersion kLastStepTo36{5, 26};

Fault refusal(const std::string& why) { return {FaultKind::unavailable, "etcd_version", why}; }

}  // namespace

std::optional<EtcdVersion> EtcdVersion::find_in(std::string_view text) {
  std::cmatch found;
  if (!std::regex_search(text.begin(), text.end(), found, std::regex(R"(\b3\.(\d{1,3})\.(\d{1,3}))"))) return {};
  const EtcdVersion version{std::stoi(found[1]), std::stoi(found[2])};
  return version >= kFirstEtcd ? std::optional(version) : std::nullopt;
}

std::string EtcdVersion::to_string() const { return fmt::format("3.{}.{}", series, patch); }

EtcdVersion supported_etcd(std::string_view output) {
  const std::string_view line = output.substr(0, output.find('\n'));
  const std::optional<EtcdVersion> version = EtcdVersion::find_in(line);
  if (version && version->series <= kLastSeries && (version->series == kFirstEtcd.series || version >= kFirstSound35)) {
    return *version;
  }
  throw refusal(fmt::format("a catalog member needs etcd 3.4, or {} to 3.{}, and the one on its PATH says \"{}\"",
                            kFirstSound35.to_string(), kLastSeries, line));
}

EtcdVersion installed_etcd() {
  static const EtcdVersion version = supported_etcd(output_of({"etcd", "--version"}));
  return version;
}

void require_next_etcd(EtcdVersion own, const CatalogVersion& found, std::string_view what) {
  const int series = std::max(found.catalog.value_or(found.server).series, found.server.series - 1);
  const auto refuse = [&](const std::string& its, const std::string& advice) {
    return refusal(fmt::format("{} is of etcd {}, and this machine has {}. {}", what, its, own.to_string(), advice));
  };
  const std::string its_series = fmt::format("3.{}", series);
  if (own.series < series) throw refuse(its_series, "etcd cannot go back, so install " + its_series + " here");
  // A catalog that is restored from an older back-up keeps its version until all its members have joined.
  if (own.series == found.server.series || own.series == series) return;
  if (own.series > series + 1) {
    throw refuse(its_series, fmt::format("etcd cannot skip a series, so first run all members on 3.{}", series + 1));
  }
  if (series == kLastStepTo36.series && found.server < kLastStepTo36) {
    throw refuse(found.server.to_string(),
                 "First run all members on " + kLastStepTo36.to_string() + ", or a later patch of 3.5");
  }
}

}  // namespace dlvr
