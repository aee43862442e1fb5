// How a gateway says that it could not ask the catalog. Another gateway may know better.
#pragma once

#include <string_view>

namespace dlvr {

// Of a list or a description that may lack the latest changes.
constexpr std::string_view kFromMemoryHeader = "Dlvr-From-Memory";
// On a list that may lack what the catalog has yet to recover. No other gateway knows better.
constexpr std::string_view kRecoveringHeader = "Dlvr-Recovering";
// The reason of a 503 that stands in for a denial, or for an answer that must lack nothing.
constexpr const char* kFromMemory = "from_memory";

inline bool is_for_want_of_catalog(std::string_view reason) {
  return reason == kFromMemory || reason == "catalog_down";
}

}  // namespace dlvr
