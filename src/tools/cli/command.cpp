#include "tools/cli/command.h"

namespace dlvr {

constexpr const char* kTopicTitles[] = {"Pictures", "Data", "Operating a cluster", "Running one node", "Checking"};

std::multimap<Topic, Command::Add>& Command::all() {
  static std::multimap<Topic, Add> commands;
  return commands;
}

void Command::add_all_to(CLI::App& program) {
  for (const auto& [topic, add] : all()) {
    const size_t before = program.get_subcommands(nullptr).size();
    add(program);
    const std::vector<CLI::App*> commands = program.get_subcommands(nullptr);
    for (size_t n = before; n < commands.size(); ++n) commands[n]->group(kTopicTitles[static_cast<int>(topic)]);
  }
}

}  // namespace dlvr
