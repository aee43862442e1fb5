#pragma once

#include <string>

namespace dlvr {

// One machine's share of a job that several do at once: number `index`, from 0, of `count`.
struct JobShare {
  int index = 0, count = 1;
};

// From the "I/N" of a --part option. Throws a bad_input Fault.
JobShare parse_share(const std::string& text);

}  // namespace dlvr
