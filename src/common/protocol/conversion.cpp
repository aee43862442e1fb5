#include "common/protocol/conversion.h"

#include <boost/algorithm/string/case_conv.hpp>

#include <algorithm>
#include <array>
#include <cctype>
#include <string_view>

namespace dlvr {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr std::array<std::string_view, 13> kWordsOfTime{
    "t", "time", "timestep", "step", "it", "iter", "iteration", "cycle", "frame", "snap", "snapshot", "dump", "output"};

// Text and numbers in turn, starting and ending with text.
std::vector<std::string> parts_of(const std::string& name) {
  std::vector<std::string> parts(1);
  for (const char letter : name) {
    const bool is_digit = kDigits.find(letter) != std::string_view::npos;
    if (is_digit != (parts.size() % 2 == 0)) parts.emplace_back();
    parts.back() += letter;
  }
  if (parts.size() % 2 == 0) parts.emplace_back();
  return parts;
}

// Of two different numbers that follow the same text.
FieldMatch field_match_of_numbers(const std::string& text, const std::string& a, const std::string& b) {
  const auto is_letter = [](unsigned char letter) { return std::isalpha(letter) != 0 || letter > 127; };
  const auto is_padded = [](const std::string& number) { return number.size() > 1 && number[0] == '0'; };
  const auto last = std::find_if(text.rbegin(), text.rend(), is_letter);
  const std::string word(std::find_if_not(last, text.rend(), is_letter).base(), last.base());
  if (text.empty() || text == "." || std::ranges::count(kWordsOfTime, boost::to_lower_copy(word)) > 0 || is_padded(a) ||
      is_padded(b) || std::min(a.size(), b.size()) > 2) {
    return FieldMatch::counted;
  }
  if (is_letter(text.back())) return FieldMatch::other;
  return std::max(a.size(), b.size()) > 1 ? FieldMatch::counted : FieldMatch::unclear;
}

}  // namespace

FieldMatch field_match_of(const std::string& a, const std::string& b) {
  if (a.empty() || b.empty()) return FieldMatch::same;
  const std::vector<std::string> ours = parts_of(a), theirs = parts_of(b);
  if (ours.size() != theirs.size()) return FieldMatch::other;
  FieldMatch furthest = FieldMatch::same;
  for (size_t n = 0; n < ours.size(); ++n) {
    if (ours[n] == theirs[n]) continue;
    if (n % 2 == 0) return FieldMatch::other;
    furthest = std::max(furthest, field_match_of_numbers(ours[n - 1], ours[n], theirs[n]));
  }
  return furthest;
}

}  // namespace dlvr
