#include "gateway/look/colormap.h"

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <ranges>

namespace dlvr {
namespace {

struct Table {
  std::string_view name;
  std::array<uint32_t, 33> rgb;
};

// Sampled from Matplotlib 3.6. Viridis, inferno, magma and plasma are by Nathaniel J. Smith, Stefan van der Walt and
// (viridis) Eric Firing, who released them under CC0. Coolwarm is Kenneth Moreland's diverging map.
constexpr Table kTables[] = {
    {"viridis",
     {0x440154, 0x470D60, 0x48186A, 0x482374, 0x472D7B, 0x453681, 0x424086, 0x3F4989, 0x3B528B, 0x375A8D, 0x33638D,
      0x2F6A8E, 0x2C728E, 0x297A8E, 0x26818E, 0x23898E, 0x21908C, 0x1F988B, 0x1F9F88, 0x21A685, 0x28AE80, 0x31B57B,
      0x3EBC74, 0x4CC26C, 0x5DC963, 0x6ECE58, 0x82D34C, 0x96D83F, 0xABDC32, 0xC0DF24, 0xD5E21A, 0xEAE51A, 0xFDE725}},
    {"inferno",
     {0x000004, 0x040312, 0x0B0724, 0x150B37, 0x210C4A, 0x2E0A5A, 0x3C0965, 0x4A0C6B, 0x57106D, 0x63146E, 0x70196E,
      0x7D1E6D, 0x89226A, 0x962766, 0xA32B61, 0xAF315C, 0xBB3755, 0xC63E4D, 0xD14644, 0xDB4F3B, 0xE35932, 0xEB6528,
      0xF1711E, 0xF67F14, 0xF98D0A, 0xFB9C06, 0xFCAB0F, 0xFBBA1F, 0xF9CA32, 0xF5D949, 0xF2E865, 0xF3F586, 0xFCFFA4}},
    {"magma",
     {0x000004, 0x030311, 0x0A0822, 0x130D33, 0x1D1146, 0x28115A, 0x36106A, 0x430F76, 0x50127C, 0x5D177F, 0x691C81,
      0x762181, 0x822681, 0x8F2A81, 0x9C2E7F, 0xA9327D, 0xB63779, 0xC33B75, 0xCF4170, 0xDB486A, 0xE65163, 0xEE5C5E,
      0xF5695C, 0xF9785D, 0xFB8761, 0xFD9668, 0xFEA571, 0xFEB47B, 0xFEC387, 0xFED194, 0xFDE0A2, 0xFCEEB0, 0xFCFDBF}},
    {"plasma",
     {0x0D0887, 0x220690, 0x310596, 0x3F049C, 0x4C02A1, 0x5901A5, 0x6600A7, 0x7201A8, 0x7E03A8, 0x8909A6, 0x9511A2,
      0x9F1A9C, 0xA92396, 0xB22C8E, 0xBB3587, 0xC33E80, 0xCB4778, 0xD25071, 0xD9596A, 0xE06263, 0xE66C5C, 0xEB7555,
      0xF07F4F, 0xF48A48, 0xF89441, 0xFB9F3A, 0xFDAB33, 0xFEB72D, 0xFDC328, 0xFCD025, 0xF9DD25, 0xF5EB27, 0xF0F921}},
    {"coolwarm",
     {0x3B4CC0, 0x445ACC, 0x4D68D7, 0x5775E1, 0x6282EA, 0x6C8EF1, 0x779AF7, 0x82A5FB, 0x8DB0FE, 0x98B9FF, 0xA3C2FE,
      0xAEC9FC, 0xB8D0F9, 0xC2D5F4, 0xCCD9EE, 0xD5DBE6, 0xDDDDDD, 0xE5D8D1, 0xECD3C5, 0xF1CCB9, 0xF4C4AD, 0xF7BBA0,
      0xF7B194, 0xF7A687, 0xF49A7B, 0xF18D6F, 0xEC7F63, 0xE57058, 0xDE604D, 0xD55042, 0xCB3E38, 0xC0282F, 0xB40426}},
    {"grey",
     {0x000000, 0x080808, 0x101010, 0x181818, 0x202020, 0x282828, 0x303030, 0x383838, 0x404040, 0x484848, 0x505050,
      0x585858, 0x606060, 0x686868, 0x707070, 0x787878, 0x808080, 0x878787, 0x8F8F8F, 0x979797, 0x9F9F9F, 0xA7A7A7,
      0xAFAFAF, 0xB7B7B7, 0xBFBFBF, 0xC7C7C7, 0xCFCFCF, 0xD7D7D7, 0xDFDFDF, 0xE7E7E7, 0xEFEFEF, 0xF7F7F7, 0xFFFFFF}},
};

constexpr std::string_view kReversed = "_r";

Rgb colour_of(uint32_t rgb) { return {(rgb >> 16) / 255.0, (rgb >> 8 & 255) / 255.0, (rgb & 255) / 255.0}; }

}  // namespace

std::vector<std::string> Colormap::names() {
  std::vector<std::string> names;
  for (const Table& table : kTables) names.emplace_back(table.name);
  return names;
}

std::optional<Colormap> Colormap::listed(std::string_view colours) {
  Colormap map;
  for (const auto word : std::views::split(colours, ' ')) {
    uint32_t rgb = 0;
    const bool is_colour = word.size() == 7 && word.front() == '#' &&
                           std::from_chars(word.data() + 1, word.data() + 7, rgb, 16).ptr == word.data() + 7;
    if (!is_colour || map.colours_.size() == kMostColours) return std::nullopt;
    map.colours_.push_back(colour_of(rgb));
  }
  return map.colours_.size() < 2 ? std::nullopt : std::optional(map);
}

std::optional<Colormap> Colormap::named(std::string_view name) {
  const bool reversed = name.ends_with(kReversed);
  if (reversed) name.remove_suffix(kReversed.size());
  const auto* table = std::ranges::find(kTables, name == "gray" ? "grey" : name, &Table::name);
  std::optional<Colormap> map = table == std::end(kTables) ? listed(name) : Colormap();
  if (!map) return std::nullopt;
  if (table != std::end(kTables)) std::ranges::transform(table->rgb, std::back_inserter(map->colours_), colour_of);
  if (reversed) std::ranges::reverse(map->colours_);
  return map;
}

Rgb Colormap::at(double position) const {
  const double index = std::clamp(position, 0.0, 1.0) * steps();
  const int below = std::min(static_cast<int>(index), steps() - 1);
  return mix(colours_[below], colours_[below + 1], index - below);
}

Rgb mix(const Rgb& from, const Rgb& to, double share) {
  return {std::lerp(from[0], to[0], share), std::lerp(from[1], to[1], share), std::lerp(from[2], to[2], share)};
}

}  // namespace dlvr
