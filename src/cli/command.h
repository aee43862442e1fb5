#pragma once

#include <CLI/CLI.hpp>

#include <vector>

namespace dlvr {

// Each *_command.cpp defines one of these, to add its subcommands to the program. A subcommand reports failure by
// throwing: a Fault of bad input exits with 2, any other exception with 1, and CLI::RuntimeError with its own code.
struct Command {
  using Add = void (*)(CLI::App& program);
  explicit Command(Add add) { all().push_back(add); }
  static std::vector<Add>& all();
};

}  // namespace dlvr
