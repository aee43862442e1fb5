#include "holder/owner/limits.h"

#include <boost/algorithm/string.hpp>
#include <fmt/chrono.h>
#include <toml++/toml.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <span>
#include <sstream>

#include "common/base/fault.h"
#include "common/base/text_file.h"
#include "holder/owner/hours.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

// Drawing, other work and the cache get a third each of what the program leaves. But drawing needs no more than two
// large tasks take, and other work no less than its steps on the largest blocks.
constexpr double kProgramMb = 30, kLeastWorkMb = 270, kAmpleDrawingMb = 1200;
constexpr double kLeastDrawingMb = 136;  // A block of 256 with its colours.
// The queue may hold on to tiles that the cache has given up.
constexpr double kMemoryPerCacheMb = 1.5;

struct Unit {
  std::string_view name;
  double size;
};

// Gigabytes and terabytes are the decimal ones, so that the limit holds whichever the owner meant.
constexpr double kMb = 1e6 / (1 << 20);
constexpr Unit kCount[] = {{"", 1}};
constexpr Unit kSizes[] = {{"MB", kMb}, {"GB", 1e3 * kMb}, {"TB", 1e6 * kMb}};
constexpr Unit kRates[] = {{"Mbit", 1}, {"Gbit", 1000}, {"Mbit/s", 1}, {"Gbit/s", 1000}};
constexpr Unit kTimes[] = {{"s", 1}, {"m", 60}, {"min", 60}, {"h", 3600}, {"d", 86400}};

Fault bad_limit(std::string_view text, std::string_view wanted) {
  return {FaultKind::bad_input, "bad_limit", fmt::format("{}, not '{}'", wanted, text)};
}

double amount(const std::string& text, std::span<const Unit> units, double least, std::string_view wanted) {
  constexpr double kMost = 1e10;
  double number = 0;
  const char* const end = text.data() + text.size();
  const std::string name = boost::trim_copy(std::string(std::from_chars(text.data(), end, number).ptr, end));
  const auto unit = std::ranges::find_if(units, [&](const Unit& one) { return boost::iequals(one.name, name); });
  if (unit == units.end() || !(number * unit->size >= least && number * unit->size <= kMost))
    throw bad_limit(text, wanted);
  return number * unit->size;
}

template <class T>
void lower(T& limit, double to) {
  if (limit == 0 || to < limit) limit = static_cast<T>(to);
}

template <class Limits, class Visit>
void for_each_limit(Limits& limits, Visit visit) {
  visit("cores", limits.cores);
  visit("memory", limits.memory);
  visit("disk", limits.disk);
  visit("bandwidth", limits.bandwidth);
  visit("hours", limits.hours);
  visit("part_time", limits.part_time);
  visit("paused_until", limits.paused_until);
  visit("data_dir", limits.data_dir);
}

fs::path file_beside(fs::path config_file) { return config_file.replace_extension(".limits"); }

std::string local_time(std::time_t time) { return fmt::format("{:%a %F %R}", fmt::localtime(time)); }

}  // namespace

OwnerLimits OwnerLimits::load(const fs::path& config_file) {
  const fs::path file = file_beside(config_file);
  OwnerLimits limits;
  if (!fs::exists(file)) return limits;
  const std::string text = read_text(file);
  try {
    toml::table table = toml::parse(text);
    for_each_limit(limits, [&]<class T>(std::string_view key, T& member) {
      const std::optional<T> value = table[key].value_exact<T>();
      if (!value) return;
      member = *value;
      table.erase(key);
    });
    if (!table.empty())
      throw std::runtime_error(fmt::format("{} is no limit, or has the wrong type", table.begin()->first.str()));
    limits.validate();
  } catch (const std::exception& error) {
    const char* cure =
        text.find("data_dir") == std::string::npos ? "Mend or delete the file" : "Mend the file, and keep its data_dir";
    throw Fault(FaultKind::bad_input, "bad_limit", fmt::format("{}: {}. {}", file.string(), error.what(), cure));
  }
  return limits;
}

void OwnerLimits::save(const fs::path& config_file) const {
  validate();
  toml::table table;
  for_each_limit(*this, [&]<class T>(std::string_view key, const T& member) {
    if (member != T()) table.insert(key, member);
  });
  // The holder may run as another user than its owner.
  const fs::path file = fs::absolute(file_beside(config_file)), draft = file.string() + ".new";
  write_private_text(draft, (std::ostringstream() << table << '\n').str());
  fs::permissions(draft, fs::perms::group_read | fs::perms::others_read, fs::perm_options::add);
  sync_file(draft);
  fs::rename(draft, file);
  sync_file(file.parent_path());
}

void OwnerLimits::validate() const {
  NodeConfig config;
  apply_to(config);
  most_cores();
  if (!hours.empty()) Hours{hours};
  if (paused_until != kForever && paused_until >> 36 != 0)
    throw bad_limit(std::to_string(paused_until), "a pause must end at a date");
}

bool OwnerLimits::allow_work_at(std::time_t time) const {
  return time >= paused_until && (hours.empty() || Hours(hours).include(time));
}

std::string OwnerLimits::reason_to_rest(std::time_t time) const {
  if (paused_until == kForever) return "paused until `dlvr resume`";
  if (time < paused_until) return "paused until " + local_time(paused_until);
  return "outside its hours until " + local_time(Hours(hours).next_change(time).value_or(time));
}

int64_t OwnerLimits::most_cores() const {
  constexpr std::string_view kWanted = "cores must be a whole number from 1 on";
  const double count = cores.empty() ? 0 : amount(cores, kCount, 1, kWanted);
  if (count != std::floor(count)) throw bad_limit(cores, kWanted);
  return static_cast<int64_t>(count);
}

void OwnerLimits::apply_to(NodeConfig& config) const {
  NodeConfig::Holder& holder = config.holder;
  if (!memory.empty()) {
    const double memory_mb = amount(memory, kSizes, 500 * kMb, "memory must be 500MB or more, such as 8GB");
    const double work_mb = std::clamp((memory_mb - kProgramMb) / 3, kLeastWorkMb, kAmpleDrawingMb);
    const double free_mb = memory_mb - kProgramMb - work_mb,
                 drawing_mb = std::clamp(free_mb / 2, kLeastDrawingMb, kAmpleDrawingMb);
    lower(holder.drawing_mb, drawing_mb);
    holder.cache_mb = std::min<int64_t>(holder.cache_mb, (free_mb - drawing_mb) / kMemoryPerCacheMb);
  }
  if (!disk.empty())
    lower(holder.disk_mb, amount(disk, kSizes, 2 * kMb, "disk must be 2MB or more, such as 500GB or 2TB"));
  if (!bandwidth.empty())
    lower(holder.link_mbit, amount(bandwidth, kRates, 1, "bandwidth must be 1Mbit or more, such as 50Mbit or 1Gbit"));
  holder.part_time = holder.part_time || part_time || !hours.empty();
}

void OwnerLimits::place(NodeConfig& config, const fs::path& config_file) const {
  if (data_dir.empty()) return;
  config.data_dir = data_dir;
  config.pid_file = fs::absolute(config_file).replace_extension(".pid");
}

int64_t parse_pause_s(const std::string& text) {
  return std::llround(amount(text, kTimes, 1, "a pause must last 1s or more, such as 30m, 2h or 3d"));
}

}  // namespace dlvr
