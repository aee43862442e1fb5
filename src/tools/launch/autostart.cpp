#include "tools/launch/autostart.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cctype>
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

fs::path units_folder() {
  const char *config = std::getenv("XDG_CONFIG_HOME"), *home = std::getenv("HOME");
  if (config != nullptr && *config != '\0') return fs::path(config) / "systemd/user";
  return fs::path(home != nullptr ? home : "/nonexistent") / ".config/systemd/user";
}

std::string this_machine() {
  std::string machine;
  std::ifstream("/etc/machine-id") >> machine;
  return machine;
}

std::string own_mark(std::string_view starter) { return fmt::format("{} {} {}\n", starter, getuid(), this_machine()); }

bool is_special(unsigned char letter) {
  return std::iscntrl(letter) != 0 || std::string_view("'\"\\%$").find(static_cast<char>(letter)) != std::string::npos;
}

void disable(const fs::path& unit) { output_of({"systemctl", "--user", "disable", "--now", unit.filename()}); }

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
    if (std::ranges::none_of(path.native(), is_special)) continue;
    throw Fault(FaultKind::bad_input, "bad_path",
                path.string() + " cannot be started after a reboot. Move it to a path without ' \" \\ % and $");
  }
}

Autostart::By Autostart::arrange() const {
  try {
    add_unit();
    write_private_text(mark(), own_mark("systemd"));
    return By::systemd;
  } catch (const Fault& fault) {
    fmt::print(stderr, "not using systemd: {}\n", fault.what());
  }
  try {
    const std::string start = fmt::format("'{}'{}{}\n", program_.string(), cron_arguments(), name_);
    set_cron_lines("@reboot " + start + "*/5 * * * * " + start);
    write_private_text(mark(), own_mark("cron"));
    return By::cron;
  } catch (const Fault& fault) {
    fmt::print(stderr, "not using cron: {}\n", fault.what());
    return By::nobody;
  }
}

void Autostart::withdraw() const {
  const auto may_start_again = [&](std::string_view starter, const char* why, const std::string& file) {
    return Fault(
        FaultKind::unavailable, "still_arranged",
        fmt::format(
            "{0} may start {1} again, and cannot be told not to: {2}. Log in on the machine where it "
            "joined, as the user who did and without su or sudo, and repeat this. If {0} no longer runs it, delete {3}",
            starter, name_, why, file));
  };
  const std::string marked = fs::exists(mark()) ? read_text(mark()) : "";
  const std::string starter = marked.substr(0, marked.find(' '));
  if (!marked.empty() && marked != own_mark(starter))
    throw may_start_again(starter, "it is another user's or machine's", mark());
  if (starter == "systemd" && !own_unit()) throw may_start_again(starter, "its unit is not in this home", mark());
  if (const std::optional<fs::path> unit = own_unit()) {
    try {
      disable(*unit);
    } catch (const Fault& fault) {
      throw may_start_again("systemd", fault.what(), fmt::format("{} and {}", unit->string(), mark().string()));
    }
    fs::remove(*unit);
    if (starter == "systemd") fs::remove(mark());
  }
  try {
    read_crontab();
  } catch (const Fault& fault) {
    if (starter == "cron") throw may_start_again(starter, fault.what(), mark());
    return;  // This user has no cron.
  }
  set_cron_lines("");
  fs::remove(mark());
}

std::optional<fs::path> Autostart::own_unit() const {
  const std::string arguments = fmt::format(" holder --config '{}' ", config_file_.string());
  std::error_code has_none;
  for (const fs::directory_entry& entry : fs::directory_iterator(units_folder(), has_none)) {
    const fs::path& file = entry.path();
    const bool is_a_holders = file.filename().native().starts_with("dlvr-") && file.extension() == ".service";
    if (is_a_holders && fs::is_regular_file(file) && read_text(file).find(arguments) != std::string::npos) return file;
  }
  return std::nullopt;
}

std::string Autostart::cron_arguments() const {
  return fmt::format(" join --no-autostart '{}' >/dev/null 2>&1 # dlvr holder ", config_file_.parent_path().string());
}

fs::path Autostart::mark() const { return fs::path(config_file_).replace_extension(".autostart"); }

void Autostart::add_unit() const {
  require_lingering();
  fs::path unit = units_folder() / fmt::format("dlvr-{}.service", name_);
  for (int number = 2; fs::exists(fs::symlink_status(unit)); ++number)
    unit.replace_filename(fmt::format("dlvr-{}-{}.service", name_, number));
  write_private_text(unit, fmt::format(kUnit, fmt::arg("name", name_), fmt::arg("machine", this_machine()),
                                       fmt::arg("program", program_.string()),
                                       fmt::arg("config", config_file_.string()), fmt::arg("log", log_.string())));
  try {
    output_of({"systemctl", "--user", "enable", "--now", unit.filename()});
  } catch (const Fault&) {
    try {
      disable(unit);
    } catch (const Fault& fault) {
      fmt::print(stderr, "{}\n", fault.what());  // It has not started, and without its file it will not.
    }
    fs::remove(unit);
    throw;
  }
}

void Autostart::set_cron_lines(const std::string& lines) const {
  const std::string before = read_crontab();
  std::istringstream old_lines(before);
  std::string table;
  for (std::string line; std::getline(old_lines, line);) {
    if (line.find(cron_arguments()) == std::string::npos) table += line + '\n';
  }
  table += lines;
  if (table == before) return;
  const fs::path draft = fs::path(config_file_).replace_extension(".crontab");
  write_private_text(draft, table);
  output_of({"sh", "-c", R"(trap 'rm "$0"' EXIT; crontab - <"$0")", draft});  // Some cut a long path short.
}

}  // namespace dlvr
