#include "tools/launch/autostart.h"

#include <fmt/core.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <sstream>

#include "common/base/fault.h"
#include "common/base/text_file.h"
#include "common/node/child.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

// Machines may share a home folder, and with it its units. Only this one runs the holder.
constexpr const char* kUnit = R"([Unit]
Description=dlvr holder {name}
ConditionHost={machine}
StartLimitIntervalSec=0

[Service]
ExecStart=/bin/sh -c "exec '{program}' holder --config '{config}' 2>>'{log}'"
Restart=always
RestartSec=10
Slice=background.slice
CPUWeight=1
IOWeight=1
OOMScoreAdjust=1000

[Install]
WantedBy=default.target
)";

// Any other failure must not pass for an empty table, or the user's own lines would be lost.
std::string read_crontab() {
  try {
    return output_of({"crontab", "-l"});
  } catch (const Fault& fault) {
    if (std::string_view(fault.what()).find("no crontab for") == std::string_view::npos) throw;
    return "";
  }
}

// Without it, the user's services end at logout, and do not start at boot.
void require_lingering() {
  const std::string user = std::to_string(getuid());
  try {
    output_of({"loginctl", "--no-ask-password", "enable-linger", user});
  } catch (const Fault&) {
    // A user who may not turn it on is refused even if root has done so.
    if (output_of({"loginctl", "show-user", "--property=Linger", user}) != "Linger=yes\n") throw;
  }
}

}  // namespace

Autostart::Autostart(std::string name, fs::path program, fs::path config_file, fs::path log)
    : name_(std::move(name)), program_(std::move(program)), config_file_(std::move(config_file)), log_(std::move(log)) {
  for (const fs::path& path : {program_, config_file_, log_}) {
    if (path.native().find_first_of("'\"\\%$\n") == std::string::npos) continue;
    throw Fault(FaultKind::bad_input, "bad_path",
                path.string() + " cannot be started after a reboot. Move it to a path without ' \" \\ % and $");
  }
}

Autostart::By Autostart::arrange() const {
  try {
    add_unit();
    return By::systemd;
  } catch (const Fault& fault) {
    fmt::print(stderr, "not using systemd: {}\n", fault.what());
    remove_unit();
  }
  try {
    const std::string start = fmt::format("'{}' join --no-autostart '{}' >/dev/null 2>&1 # dlvr holder {}\n",
                                          program_.string(), config_file_.parent_path().string(), name_);
    set_cron_lines("@reboot " + start + "*/5 * * * * " + start);
    return By::cron;
  } catch (const Fault& fault) {
    fmt::print(stderr, "not using cron: {}\n", fault.what());
    return By::nobody;
  }
}

void Autostart::withdraw() const {
  remove_unit();
  try {
    read_crontab();
  } catch (const Fault&) {
    return;  // This user has no cron.
  }
  set_cron_lines("");
}

fs::path Autostart::unit_file() const {
  const char *config = std::getenv("XDG_CONFIG_HOME"), *home = std::getenv("HOME");
  if (config != nullptr && *config != '\0') return fs::path(config) / "systemd/user" / unit_name();
  return fs::path(home != nullptr ? home : "/nonexistent") / ".config/systemd/user" / unit_name();
}

void Autostart::add_unit() const {
  require_lingering();
  std::string machine;
  std::ifstream("/etc/machine-id") >> machine;
  write_private_text(
      unit_file(),
      fmt::format(kUnit, fmt::arg("name", name_), fmt::arg("machine", machine), fmt::arg("program", program_.string()),
                  fmt::arg("config", config_file_.string()), fmt::arg("log", log_.string())));
  output_of({"systemctl", "--user", "enable", "--now", unit_name()});
}

void Autostart::remove_unit() const {
  if (!fs::exists(unit_file())) return;
  try {
    output_of({"systemctl", "--user", "disable", "--now", unit_name()});
  } catch (const Fault& fault) {
    fmt::print(stderr, "{}\n", fault.what());  // Without its file, it is not started at the next boot all the same.
  }
  fs::remove(unit_file());
}

void Autostart::set_cron_lines(const std::string& lines) const {
  const std::string before = read_crontab();
  std::istringstream old_lines(before);
  std::string table;
  for (std::string line; std::getline(old_lines, line);) {
    if (!line.ends_with(" # dlvr holder " + name_)) table += line + '\n';
  }
  table += lines;
  if (table == before) return;
  const fs::path draft = fs::path(config_file_).replace_extension(".crontab");
  write_private_text(draft, table);
  output_of({"sh", "-c", R"(trap 'rm "$0"' EXIT; crontab - <"$0")", draft});  // Some cut a long path short.
}

}  // namespace dlvr
