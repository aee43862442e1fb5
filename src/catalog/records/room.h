#pragma once

#include <nlohmann/json_fwd.hpp>

#include <array>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "catalog/records/member_client.h"

namespace dlvr {

// Keeps the catalog below etcd's quota, at which every write fails, deletions and revocations too. What only adds data
// is refused at three quarters of it. If history or fragments fill the file all the same, this clears them away.
class CatalogRoom {
 public:
  CatalogRoom(asio::io_context& loop, const std::vector<std::string>& addresses, const CredentialFiles& files,
              Link& link);

  // Both are 0 until a member has answered.
  uint64_t used_bytes() const { return used_bytes_; }
  uint64_t limit_bytes() const { return quota_bytes_ / 4 * 3; }
  // Whether claim() would refuse anything.
  bool is_full() const;

  // For new datasets and blocks, with about the bytes that they add. Throws an unavailable Fault, "catalog_full".
  void claim(uint64_t bytes);

  // When the certificate of each member that has answered expires, by address, in seconds since 1970.
  std::map<std::string, int64_t> certificate_expiries() const;

 private:
  Async<> keep_measuring();
  Async<> measure(MemberClient& member);
  Async<> clear_alarms(MemberClient& member, nlohmann::json status);

  std::map<std::string, std::unique_ptr<MemberClient>> members_;
  uint64_t used_bytes_ = 0, quota_bytes_ = 0;
  std::array<uint64_t, 2> claimed_bytes_{};  // Since the last measurement, and just before it.
  bool alarmed_ = false, was_full_ = false;
  Time next_clearing_;
};

}  // namespace dlvr
