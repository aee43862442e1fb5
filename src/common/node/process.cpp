#include "common/node/process.h"

#include <fcntl.h>
#include <google/protobuf/stubs/logging.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

#include "common/base/fault.h"
#include "common/base/timing.h"
#include "common/node/background_log.h"

namespace dlvr {
namespace {

struct flock whole_file() { return {.l_type = F_WRLCK, .l_whence = SEEK_SET}; }

void lock_for_life(const std::filesystem::path& pid_file, const std::string& name) {
  std::filesystem::create_directories(pid_file.parent_path());
  const int descriptor = open(pid_file.c_str(), O_RDWR | O_CREAT, 0600);
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), pid_file.string());
  const struct flock lock = whole_file();
  if (fcntl(descriptor, F_SETLK, &lock) != 0) throw Fault(FaultKind::conflict, "running", name + " is running already");
}

// The id is 0 or less for a process out of reach.
std::optional<pid_t> locker_of(const std::filesystem::path& pid_file) {
  const int descriptor = open(pid_file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return std::nullopt;
  struct flock lock = whole_file();
  const bool held = fcntl(descriptor, F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  close(descriptor);
  return held ? std::optional(lock.l_pid) : std::nullopt;
}

void mask_sigterm(int how) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(how, &signals, nullptr);
}

// A gateway that waits makes its frames late. Others cover for a holder that waits, and its lines must outlast a kill,
// since they bear out the manifests' events.
spdlog::sink_ptr log_sink(Role role) {
  if (role == Role::gateway) return std::make_shared<BackgroundLog>(STDERR_FILENO);
  return std::make_shared<spdlog::sinks::stderr_sink_mt>();
}

// Protobuf would write to standard error by itself, for each malformed message that anybody sends.
void log_for_protobuf(google::protobuf::LogLevel level, const char* /*file*/, int /*line*/, const std::string& text) {
  spdlog::log(level == google::protobuf::LOGLEVEL_FATAL ? spdlog::level::critical : spdlog::level::debug, "{}", text);
}

}  // namespace

void become_node(const NodeConfig& config) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(config.name, log_sink(config.role)));
  spdlog::set_pattern("%Y-%m-%dT%T.%eZ %n %l: %v", spdlog::pattern_time_type::utc);
  const bool has_timings = config.log_level == "timing";
  spdlog::set_level(has_timings ? spdlog::level::info : spdlog::level::from_str(config.log_level));
  if (has_timings) write_timings_with([](std::string_view line) { spdlog::info(line); });
  google::protobuf::SetLogHandler(log_for_protobuf);

  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  std::signal(SIGPIPE, SIG_IGN);

  if (!config.pid_file.empty()) lock_for_life(config.pid_file, config.name);
  std::filesystem::create_directories(config.data_dir);
}

void exit_at_sigterm() {
  std::signal(SIGTERM, [](int /*signal*/) { std::_Exit(0); });
  mask_sigterm(SIG_UNBLOCK);
}

void put_off_sigterm() { mask_sigterm(SIG_BLOCK); }

std::optional<pid_t> running_pid(const std::filesystem::path& pid_file) {
  const std::optional<pid_t> pid = locker_of(pid_file);
  return pid > 0 ? pid : std::nullopt;
}

bool is_running(const std::filesystem::path& pid_file) { return locker_of(pid_file).has_value(); }

void require_within_reach(const std::filesystem::path& pid_file, const std::string& name) {
  if (const std::optional<pid_t> pid = locker_of(pid_file); !pid || *pid > 0) return;
  throw Fault(FaultKind::conflict, "out_of_reach",
              name + " runs in another container or on another machine, so it can only be stopped there");
}

}  // namespace dlvr
