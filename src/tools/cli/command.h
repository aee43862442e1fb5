#pragma once

#include <CLI/CLI.hpp>

#include <map>

namespace dlvr {

// The sections of `dlvr --help`, in order.
enum class Topic { pictures, data, operating, nodes, checking };

// Each *_command.cpp defines one of these, to add its subcommands to the program. A subcommand reports failure by
// throwing: a Fault of bad input exits with 2, any other exception with 1, and CLI::RuntimeError with its own code.
struct Command {
  using Add = void (*)(CLI::App& program);
  Command(Topic topic, Add add) { all().emplace(topic, add); }

  static void add_all_to(CLI::App& program);

 private:
  static std::multimap<Topic, Add>& all();
};

}  // namespace dlvr
