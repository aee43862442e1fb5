// What a machine's owner allows its holder. It is kept beside the holder's config, in a file that an upgrade leaves
// alone.
#pragma once

#include <cstdint>
#include <ctime>
#include <filesystem>
#include <limits>
#include <string>
#include <string_view>

#include "common/node/config.h"

namespace dlvr {

struct OwnerLimits {
  static constexpr std::time_t kForever = std::numeric_limits<std::time_t>::max();

  // As the owner wrote them: "4", "8GB", "2TB", "50Mbit", and see Hours. Empty for no limit.
  std::string cores, memory, disk, bandwidth, hours;
  bool part_time = false;
  std::time_t paused_until = 0;  // kForever for a pause with no end.
  std::string data_dir;          // From `dlvr join`. Empty for the config's own.

  // No file means no limits. Throws a Fault for a bad one.
  static OwnerLimits load(const std::filesystem::path& config_file);
  // Throws a Fault for a bad limit, and then changes nothing.
  void save(const std::filesystem::path& config_file) const;

  bool allow_work_at(std::time_t time) const;
  // Why they do not, and until when.
  std::string reason_to_rest(std::time_t time) const;
  // 0 for all.
  int64_t most_cores() const;
  // Lowers the config's own limits, and never raises one.
  void apply_to(NodeConfig& config) const;
  // Gives the config the owner's data_dir, if there is one, and then a pid_file beside itself.
  void place(NodeConfig& config, const std::filesystem::path& config_file) const;

  bool operator==(const OwnerLimits&) const = default;

 private:
  void validate() const;
};

// Such as "90s", "30m", "2h" or "3d". Throws a Fault for any other form.
int64_t parse_pause_s(const std::string& text);

}  // namespace dlvr
