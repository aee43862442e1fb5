// dlvr join and leave: lending a machine as an ordinary user.
#include <fmt/core.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "common/base/fault.h"
#include "common/base/time.h"
#include "common/node/child.h"
#include "common/node/process.h"
#include "holder/owner/limits.h"
#include "tools/cli/command.h"
#include "tools/launch/autostart.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kPause = 50ms, kStartPatience = 30s, kStopPatience = 60s;

fs::path config_in(const fs::path& folder) {
  for (const fs::path& file : {folder / "holder/node.toml", folder / "node.toml"}) {
    if (fs::exists(file)) return fs::canonical(file.parent_path()) / file.filename();
  }
  throw Fault(FaultKind::bad_input, "no_holder", folder.string() + " is not a holder's folder: it has no node.toml");
}

// It runs in the folder that the operator gave, where its log and its owner's limits lie too.
class LentHolder {
 public:
  LentHolder(const fs::path& folder, const fs::path& data_dir)
      : config_file_(config_in(folder)),
        config_(NodeConfig::load(config_file_, Role::holder)),
        limits_(OwnerLimits::load(config_file_)),
        old_data_dir_(limits_.data_dir.empty() ? config_.data_dir : fs::path(limits_.data_dir)) {
    if (!data_dir.empty()) limits_.data_dir = fs::absolute(data_dir).lexically_normal();
    if (limits_.data_dir.empty()) {
      throw Fault(
          FaultKind::bad_input, "not_joined",
          config_.name + " has not joined from here yet. Give `dlvr join` --data, and a folder on a local disk");
    }
    limits_.place(config_, config_file_);
  }

  void join() {
    const Autostart at_boot = autostart();
    require_its_data();
    at_boot.withdraw();
    stop();
    save();
    const uintmax_t logged = log_bytes();
    const Autostart::By by = at_boot.arrange();
    if (by != Autostart::By::systemd) start_detached(command(), log());
    try {
      await_start(logged);
    } catch (const Fault&) {
      at_boot.withdraw();
      throw;
    }
    fmt::print("{} runs, with its data in {} and its log in {}\n", config_.name, limits_.data_dir, log().string());
    fmt::print("{}\n", by == Autostart::By::systemd ? "systemd starts it again after a crash or a reboot."
                       : by == Autostart::By::cron  ? "cron starts it again after a crash or a reboot."
                                                    : "Nothing starts it again: repeat this command after a reboot.");
  }

  void start_unless_running() {
    if (running_pid(config_.pid_file)) return;
    require_its_data();
    save();
    const uintmax_t logged = log_bytes();
    start_detached(command(), log());
    await_start(logged);
  }

  [[noreturn]] void run_here() {
    require_its_data();
    become_node(config_);  // Before saving, which would move a holder that runs already, even on another machine.
    save();
    replace_process(command());
  }

  void leave() const {
    autostart().withdraw();
    stop();
    fmt::print("{} has stopped, and will not start again. Its data stays in {}\n", config_.name, limits_.data_dir);
  }

 private:
  CommandLine command() const { return {fs::canonical("/proc/self/exe"), "holder", "--config", config_file_}; }
  fs::path log() const { return config_file_.parent_path() / "holder.log"; }
  Autostart autostart() const { return {config_.name, command().front(), config_file_, log()}; }

  void require_its_data() const {
    std::error_code is_another_users;
    if (!fs::exists(old_data_dir_ / "identity", is_another_users) || fs::exists(config_.data_dir / "identity")) return;
    throw Fault(FaultKind::conflict, "data_left_behind",
                fmt::format("this holder's data is in {}. Stop the holder, and move all of that to {} first",
                            old_data_dir_.string(), limits_.data_dir));
  }

  void save() const {
    if (limits_ != OwnerLimits::load(config_file_)) limits_.save(config_file_);
  }

  void stop() const {
    const Time give_up = Clock::now() + kStopPatience;
    for (; const std::optional<pid_t> pid = running_pid(config_.pid_file); std::this_thread::sleep_for(kPause)) {
      if (Clock::now() > give_up) throw Fault(FaultKind::unavailable, "still_running", config_.name + " does not stop");
      kill(*pid, SIGKILL);  // A holder has nothing to finish.
    }
  }

  uintmax_t log_bytes() const { return fs::exists(log()) ? fs::file_size(log()) : 0; }

  // Throws unless it has got its folder and its ports. One that is slow, or logs nothing, only has to be running.
  void await_start(uintmax_t logged) const {
    for (const Time give_up = Clock::now() + kStartPatience;; std::this_thread::sleep_for(kPause)) {
      const bool had_logged = log_bytes() > logged;
      const bool runs = running_pid(config_.pid_file).has_value(), is_late = Clock::now() > give_up;
      std::ifstream file(log());
      std::string last;
      bool listens = false;
      file.seekg(static_cast<std::streamoff>(logged));
      for (std::string line; std::getline(file, line); last = line) listens |= line.find(" listens on ") != line.npos;
      if (runs && (listens || is_late || !limits_.allow_work_at(std::time(nullptr)))) return;
      if (runs || (!had_logged && !is_late)) continue;
      throw Fault(FaultKind::unavailable, "node_stopped",
                  fmt::format("{} did not start. {} ends with: {}", config_.name, log().string(), last));
    }
  }

  const fs::path config_file_;
  NodeConfig config_;
  OwnerLimits limits_;
  const fs::path old_data_dir_;
};

const Command kJoin(Topic::nodes, [](CLI::App& program) {
  struct Options {
    fs::path folder, data_dir;
    bool foreground = false, no_autostart = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& join =
      *program.add_subcommand("join", "Lend this machine without root: start a holder, and keep it running");
  CLI::App& leave = *program.add_subcommand("leave", "Stop a holder that `dlvr join` started. Its data stays");
  for (CLI::App* command : {&join, &leave}) {
    command->add_option("folder", options->folder, "The folder of keys that the operator gave you")->required();
  }
  join.add_option("--data", options->data_dir, "A folder on a local disk, for its blocks. It is remembered");
  CLI::Option* foreground =
      join.add_flag("--foreground", options->foreground, "Become the holder, as in a batch job. SIGTERM ends it");
  join.add_flag("--no-autostart", options->no_autostart, "Only start it, unless it runs. Leave systemd and cron alone")
      ->excludes(foreground);
  join.footer(
      "Run it again after the program or the keys have been replaced.\n\nExample:\n  dlvr join lab3 --data /big/dlvr");
  join.callback([options] {
    LentHolder holder(options->folder, options->data_dir);
    if (options->foreground) holder.run_here();
    options->no_autostart ? holder.start_unless_running() : holder.join();
  });
  leave.callback([options] { LentHolder(options->folder, {}).leave(); });
});

}  // namespace
}  // namespace dlvr
