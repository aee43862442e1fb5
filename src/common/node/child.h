#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

namespace dlvr {

// A program, looked up in PATH, and its arguments. No shell sees them.
using CommandLine = std::vector<std::string>;

// Starts a process in a session of its own, which outlives this one, with its output appended to `log`.
pid_t start_detached(const CommandLine& command, const std::filesystem::path& log, int niceness = 0);

// Becomes that program. Throws a Fault if it cannot.
[[noreturn]] void replace_process(const CommandLine& command);

// Leaves only the standard streams open at the next exec.
void close_files_at_exec();

// Begins this program anew, with the same arguments and process id, and only its standard streams open.
[[noreturn]] void restart_process();

// Runs a program to its end, and gives its standard output. If it fails, throws an unavailable Fault with its errors.
// So it does after killing the program, if `is_stuck` says so, which is asked again and again meanwhile.
std::string output_of(const CommandLine& command, const std::function<bool()>& is_stuck = {});

// A process that dies with this object, or with the thread that made it.
class Child {
 public:
  explicit Child(const CommandLine& command);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  bool is_running();

 private:
  std::optional<pid_t> pid_;
};

}  // namespace dlvr
