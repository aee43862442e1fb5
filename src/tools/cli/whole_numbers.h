#pragma once

#include <CLI/CLI.hpp>

namespace dlvr {

// CLI11 takes 0010 for octal, and an empty word for no value. After this, all whole numbers of the command and its
// subcommands are decimal, and no number may be empty. It knows such options by their type's name: INT, UINT, FLOAT, or
// a list, such as X,Y,Z.
void read_whole_numbers_as_decimal(CLI::App& command);

}  // namespace dlvr
