#include <fmt/core.h>

#include "base/fault.h"
#include "cli/command.h"

int main(int argc, char** argv) {
  CLI::App program("The best picture of a huge remote volume that a time limit allows.", "dlvr");
  program.set_version_flag("--version", DLVR_VERSION);
  program.require_subcommand(1);
  for (const auto add : dlvr::Command::all()) add(program);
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
}
