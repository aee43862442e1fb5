#include <fmt/core.h>

#include <cstdio>
#include <cstring>

#include "common/base/fault.h"
#include "tools/cli/command.h"
#include "tools/cli/whole_numbers.h"

namespace {

// CLI11 says only that a subcommand is required, whether it was left out or misspelt.
std::string describe_mistake(const CLI::App* program, const CLI::Error& error) {
  const CLI::App* command = program;
  while (!command->get_subcommands().empty()) command = command->get_subcommands().front();
  if (command->get_require_subcommand_min() == 0) return CLI::FailureMessage::simple(program, error);
  const std::vector<std::string> words = program->remaining(true);
  return program->help() +
         (words.empty() ? "" : fmt::format("dlvr: \"{}\" is none of these commands\n", words.front()));
}

int run(int argc, char** argv) {
  CLI::App program("The best picture of a huge remote volume that a time limit allows.", "dlvr");
  program.set_version_flag("--version", DLVR_VERSION);
  program.require_subcommand(1);
  program.failure_message(describe_mistake);
  dlvr::Command::add_all_to(program);
  dlvr::read_whole_numbers_as_decimal(program);
  try {
    program.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    fmt::print(stderr, "dlvr: {}\n", error.what());
    const auto* fault = dynamic_cast<const dlvr::Fault*>(&error);
    return fault && fault->kind == dlvr::FaultKind::bad_input ? 2 : 1;
  }
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  const int code = run(argc, argv);
  const bool is_flushed = std::fflush(stdout) == 0;
  if (is_flushed && (code != 0 || std::ferror(stdout) == 0)) return code;
  fmt::print(stderr, "dlvr: cannot write the standard output: {}\n",
             is_flushed ? "a write failed" : std::strerror(errno));
  return 1;
}
