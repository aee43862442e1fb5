#include "cli/command.h"

namespace dlvr {

std::vector<Command::Add>& Command::all() {
  static std::vector<Add> commands;
  return commands;
}

}  // namespace dlvr
