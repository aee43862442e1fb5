#include "common/node/child.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <thread>

#include "common/base/fault.h"
#include "common/base/priority.h"
#include "common/base/text_file.h"

namespace dlvr {
namespace {

constexpr int kCannotExec = 127;
constexpr std::chrono::milliseconds kLookAgain{20};

Fault cannot_run(const std::string& program, const char* why) {
  return {FaultKind::unavailable, "cannot_run", fmt::format("cannot run {}: {}", program, why)};
}

std::vector<char*> to_argv(const CommandLine& command) {
  std::vector<char*> argv;
  argv.reserve(command.size() + 1);
  for (const std::string& word : command) argv.push_back(const_cast<char*>(word.c_str()));
  argv.push_back(nullptr);
  return argv;
}

enum class Life { detached, tied };

// The child inherits no descriptors but these two.
pid_t start(const CommandLine& command, Life life, int out, int errors, int niceness = 0) {
  const std::vector<char*> argv = to_argv(command);
  const pid_t pid = fork();
  if (pid < 0) throw cannot_run(command.front(), std::strerror(errno));
  if (pid > 0) return pid;
  life == Life::detached ? setsid() : prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (niceness > 0) set_session_niceness(nice(niceness));
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  dup2(out, STDOUT_FILENO);
  dup2(errors, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  execvp(argv.front(), argv.data());
  _exit(kCannotExec);
}

// Collects a child's output in memory. Unlike a pipe, it cannot fill up.
struct Capture {
  ~Capture() { close(descriptor); }
  std::string text() const { return read_text(fmt::format("/proc/self/fd/{}", descriptor)); }

  int descriptor = memfd_create("output", MFD_CLOEXEC);
};

}  // namespace

pid_t start_detached(const CommandLine& command, const std::filesystem::path& log, int niceness) {
  std::filesystem::create_directories(log.parent_path());
  const int descriptor = open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  if (descriptor < 0) throw std::system_error(errno, std::generic_category(), log.string());
  const pid_t pid = start(command, Life::detached, descriptor, descriptor, niceness);
  close(descriptor);
  return pid;
}

void replace_process(const CommandLine& command) {
  execvp(command.front().c_str(), to_argv(command).data());
  throw cannot_run(command.front(), std::strerror(errno));
}

// close_range() can do this only from Linux 5.11 on, and lent machines may be older.
void close_files_at_exec() {
  for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(file.path().filename());
    if (descriptor > STDERR_FILENO) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }
}

void restart_process() {
  CommandLine command;
  std::ifstream words("/proc/self/cmdline");
  for (std::string word; std::getline(words, word, '\0');) command.push_back(word);
  close_files_at_exec();
  execv("/proc/self/exe", to_argv(command).data());
  throw cannot_run("this program again", std::strerror(errno));
}

std::string output_of(const CommandLine& command, const std::function<bool()>& is_stuck) {
  const Capture out;
  const Capture errors;
  int status = 0;
  std::signal(SIGCHLD, SIG_DFL);  // If whoever started this process ignores it, no child's status is kept.
  const pid_t pid = start(command, Life::tied, out.descriptor, errors.descriptor);
  while (true) {
    const pid_t ended = TEMP_FAILURE_RETRY(waitpid(pid, &status, is_stuck ? WNOHANG : 0));
    if (ended == pid) break;
    if (ended != 0) throw cannot_run(command.front(), std::strerror(errno));
    if (is_stuck()) {
      kill(pid, SIGKILL);
      waitpid(pid, nullptr, 0);
      throw Fault(FaultKind::unavailable, "command_failed", command.front() + " got no answer");
    }
    std::this_thread::sleep_for(kLookAgain);
  }
  if (status == 0) return out.text();
  if (WIFEXITED(status) && WEXITSTATUS(status) == kCannotExec) throw cannot_run(command.front(), "is it installed?");
  std::string text = errors.text();
  text.erase(text.find_last_not_of('\n') + 1);
  throw Fault(FaultKind::unavailable, "command_failed", command.front() + ": " + text.substr(text.rfind('\n') + 1));
}

Child::Child(const CommandLine& command) : pid_(start(command, Life::tied, STDOUT_FILENO, STDERR_FILENO)) {}

Child::~Child() {
  if (!pid_) return;
  kill(*pid_, SIGKILL);
  waitpid(*pid_, nullptr, 0);
}

bool Child::is_running() {
  if (pid_ && waitpid(*pid_, nullptr, WNOHANG) != 0) pid_.reset();
  return pid_.has_value();
}

}  // namespace dlvr
