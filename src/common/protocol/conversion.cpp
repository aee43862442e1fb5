#include "common/protocol/conversion.h"

namespace dlvr {
namespace {

std::string with_numbers_zeroed(const std::string& name) {
  std::string zeroed;
  for (const char letter : name) {
    const bool is_digit = letter >= '0' && letter <= '9';
    if (!is_digit || !zeroed.ends_with('0')) zeroed += is_digit ? '0' : letter;
  }
  return zeroed;
}

}  // namespace

bool may_name_one_field(const std::string& a, const std::string& b) {
  return a.empty() || b.empty() || with_numbers_zeroed(a) == with_numbers_zeroed(b);
}

}  // namespace dlvr
