#include "api/call.h"

#include <fmt/core.h>

#include <charconv>

namespace dlvr {

uint32_t Call::number(size_t index, const char* what) const {
  const std::string& text = names[index];
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) {
    throw Fault(FaultKind::bad_input, "bad_request", fmt::format("the {} in the path must be a whole number", what));
  }
  return number;
}

}  // namespace dlvr
