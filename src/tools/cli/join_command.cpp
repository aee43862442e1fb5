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
#include "holder/store/own_files.h"
#include "tools/cli/command.h"
#include "tools/launch/autostart.h"
#include "tools/launch/exiting.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration kPause = 50ms, kStartPatience = 30s, kJoinPatience = 10s, kStopPatience = 60s;

fs::path config_in(const fs::path& folder) {
  for (const fs::path& file : {folder / "holder/node.toml", folder / "node.toml"}) {
    if (fs::exists(file)) return fs::canonical(file.parent_path()) / file.filename();
  }
  throw Fault(FaultKind::bad_input, "no_holder", folder.string() + " is not a holder's folder: it has no node.toml");
}

// What a holder has logged since it was started.
struct StartLog {
  StartLog(const fs::path& log, uintmax_t from) {
    std::ifstream file(log);
    file.seekg(static_cast<std::streamoff>(from));
    for (std::string line; std::getline(file, line); last = line) {
      listens |= line.find(" listens on ") != line.npos;
      has_joined |= line.find(": joined through ") != line.npos;
      if (line.find(" error: could not join through ") != line.npos) refusal = line;
    }
  }

  bool listens = false, has_joined = false;
  std::string refusal, last;
};

// It runs in the folder that the operator gave, where its log and its owner's limits lie too.
class LentHolder {
 public:
  LentHolder(const fs::path& folder, const fs::path& data_dir)
      : config_file_(config_in(folder)),
        config_(NodeConfig::load(config_file_, Role::holder)),
        limits_(OwnerLimits::load(config_file_)),
        old_data_dir_(limits_.data_dir.empty() ? config_.data_dir : fs::path(limits_.data_dir)) {
    if (!data_dir.empty()) limits_.data_dir = fs::absolute(data_dir).lexically_normal();
    limits_.place(config_, config_file_);
  }

  void join() {
    const Autostart at_boot = autostart();
    require_its_data();
    stop(at_boot);
    const OwnerLimits before = OwnerLimits::load(config_file_);
    save();
    const uintmax_t logged = log_bytes();
    const Autostart::By by = at_boot.arrange();
    if (by != Autostart::By::systemd) start_detached(command(), log());
    std::string remark;
    try {
      remark = await_start(logged);
    } catch (const Fault&) {
      stop(at_boot);
      if (before.data_dir.empty()) before.save(config_file_);  // Or the next try would be told to move that data.
      throw;
    }
    fmt::print("{} runs, with its data in {} and its log in {}\n", config_.name, limits_.data_dir, log().string());
    fmt::print("{}\n", by == Autostart::By::systemd ? "systemd starts it again after a crash or a reboot."
                       : by == Autostart::By::cron  ? "cron starts it again after a crash or a reboot."
                                                    : "Nothing starts it again: repeat this command after a reboot.");
    if (!remark.empty()) fmt::print("{}\n", remark);
  }

  void start_unless_running() {
    require_its_data();
    if (is_running(config_.pid_file)) return;
    save();
    const uintmax_t logged = log_bytes();
    start_detached(command(), log());
    await_start(logged);
  }

  [[noreturn]] void run_here() {
    put_off_sigterm();
    require_its_data();
    become_node(config_);  // Before saving, which would move a holder that runs already, even on another machine.
    save();
    replace_process(command());
  }

  void leave() const {
    if (limits_.data_dir.empty() && !fs::exists(pid_file())) throw not_joined();
    stop(autostart());
    fmt::print("{} has stopped, and will not start again. Its data stays {}\n", config_.name,
               limits_.data_dir.empty() ? "where it is" : "in " + limits_.data_dir);
  }

 private:
  CommandLine command() const { return {fs::canonical("/proc/self/exe"), "holder", "--config", config_file_}; }
  fs::path log() const { return config_file_.parent_path() / "holder.log"; }
  Autostart autostart() const { return {config_.name, command().front(), config_file_, log()}; }

  fs::path pid_file() const { return fs::path(config_file_).replace_extension(".pid"); }

  Fault not_joined() const {
    return {FaultKind::bad_input, "not_joined",
            config_.name + " has no folder for its data here. Give `dlvr join` --data, and a folder on a local disk"};
  }

  void require_its_data() const {
    if (limits_.data_dir.empty()) throw not_joined();
    if (config_.data_dir != old_data_dir_ && is_anothers_folder(config_.data_dir)) {
      throw Fault(FaultKind::conflict, "anothers_folder",
                  fmt::format("{} has files that are not a holder's. Give --data a new or empty folder, such as {}",
                              limits_.data_dir, (config_.data_dir / "dlvr").string()));
    }
    std::error_code is_another_users;
    if (!fs::exists(old_data_dir_ / "identity", is_another_users) || fs::exists(config_.data_dir / "identity")) return;
    throw Fault(FaultKind::conflict, "data_left_behind",
                fmt::format("this holder's data is in {}. Stop the holder, and move all of that to {} first",
                            old_data_dir_.string(), limits_.data_dir));
  }

  void save() const {
    if (limits_ != OwnerLimits::load(config_file_)) limits_.save(config_file_);
  }

  void stop(const Autostart& at_boot) const {
    require_within_reach(pid_file(), config_.name);
    at_boot.withdraw();
    const Time give_up = Clock::now() + kStopPatience;
    for (; const std::optional<pid_t> pid = running_pid(pid_file()); std::this_thread::sleep_for(kPause)) {
      if (Clock::now() > give_up) throw Fault(FaultKind::unavailable, "still_running", config_.name + " does not stop");
      if (kill(*pid, SIGKILL) == 0) wait_for_exit(*pid);  // A holder has nothing to finish.
    }
  }

  uintmax_t log_bytes() const { return fs::exists(log()) ? fs::file_size(log()) : 0; }

  // Throws if it ends, or the cluster refuses it. Gives a remark unless the cluster has been seen to take it in.
  std::string await_start(uintmax_t logged) const {
    for (Time give_up = Clock::now() + kStartPatience;; std::this_thread::sleep_for(kPause)) {
      const bool had_logged = log_bytes() > logged;
      const bool runs = is_running(pid_file()), is_late = Clock::now() > give_up;
      const StartLog start(log(), logged);
      if (!runs && (had_logged || is_late)) {
        throw Fault(FaultKind::unavailable, "node_stopped",
                    fmt::format("{} did not start. {} ends with: {}", config_.name, log().string(), start.last));
      }
      if (!runs) continue;
      if (start.has_joined) return "";
      if (!start.refusal.empty())
        throw Fault(FaultKind::conflict, "refused", "the cluster refuses this holder: " + start.refusal);
      if (const std::time_t now = std::time(nullptr); !limits_.allow_work_at(now))
        return fmt::format("It is {}.", limits_.reason_to_rest(now));
      if (is_late)
        return "It has not been seen to join the cluster yet, and keeps trying. Ask the operator if it is up: "
               "one that was drained or revoked gets no answer.";
      if (start.listens) give_up = std::min(give_up, Clock::now() + kJoinPatience);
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
