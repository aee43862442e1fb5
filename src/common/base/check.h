#pragma once

#include <source_location>

namespace dlvr {

[[noreturn]] void stop_on_bug(const char* condition, std::source_location where = std::source_location::current());

}  // namespace dlvr

// Stops the process on a broken invariant, in every build. Bad input, a peer's included, is a Fault instead.
#define DLVR_CHECK(condition) ((condition) ? void() : ::dlvr::stop_on_bug(#condition))
