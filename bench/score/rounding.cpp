#include "rounding.h"

#include "tools/source/synthetic.h"
#include "truth.h"

namespace dlvr {
namespace {

class FieldVolume final : public VolumeSource {
 public:
  FieldVolume(const RoundedField& field, const RoundingTrial& trial, int bits)
      : field_(field), side_(trial.side), bits_(bits) {
    const int whole = side_ * field.zoom;
    source_ = synthetic_kinds().at(field.kind).make_source({whole, whole, whole}, 0, trial.seed);
    // A supernova's shock lies about so far from its centre.
    corner_ = {(whole - side_) / 2 + (whole - side_) / 3, (whole - side_) / 2, (whole - side_) / 2};
  }

  Index3 shape() const override { return {side_, side_, side_}; }

  void read(const IndexBox& box, std::span<float> values) const override {
    IndexBox moved = box;
    for (int axis = 0; axis < 3; ++axis) moved.low[axis] += corner_[axis], moved.high[axis] += corner_[axis];
    source_->read(moved, values);
    for (float& value : values) value = with_bits(field_.value_of(value), bits_);
  }

 private:
  const RoundedField& field_;
  int side_, bits_;
  std::unique_ptr<VolumeSource> source_;
  Index3 corner_{};
};

}  // namespace

const std::map<std::string, RoundedField>& rounded_fields() {
  const auto narrow = [](double value) { return 0.465 + 0.013 * value; };
  const auto root = [](double value) { return std::pow(value, 0.2); };
  const auto logarithm = [](double value) { return std::log(2 * value); };
  static const std::map<std::string, RoundedField> kFields{
      {"nova", {"nova"}},
      {"web", {"web"}},
      {"jet", {"jet"}},
      {"smooth", {.kind = "nova", .zoom = 8}},
      {"narrow", {"jet", narrow, narrow}},
      {"thin", {"nova", root, root}},  // Its shells are narrower than a step of 4 bits.
      {"logarithm", {"nova", logarithm, logarithm, 1, true}},
      {"holes", {"nova", [](float value) { return value > 0.1F && value < 0.15F ? NAN : value; }}},
      // One transfer function begins right at this floor, and just above this medium.
      {"floor", {"nova", [](float value) { return std::max(value, 1.0F); }}},
      {"medium",
       {"nova", [](float value) { return std::max(value, 1 + value / 300); },
        [](double value) { return 1.004 * value; }}}};
  return kFields;
}

std::vector<RoundingLoss> measure_rounding(const RoundedField& field, const RoundingTrial& trial) {
  const auto load = [&](int bits) { return LoadedVolume(FieldVolume(field, trial, bits), trial.block, trial.threads); };
  struct Case {
    NamedView named;
    Ranking ranking;
    BitErrors expected;
    Picture exact;
  };
  std::vector<Case> cases;
  {
    const LoadedVolume volume = load(kEveryBit);
    const BlockTree tree(volume.geometry);
    const Ranker ranker(tree, volume.summaries);
    for (NamedView& named : random_views(field.kind, trial.side, trial.image, trial.seed, trial.views)) {
      for (TransferPoint& point : named.view.transfer.points) point.value = field.point_of(point.value);
      if (field.is_linear) named.view.transfer.scale = Scale::linear;
      const Ranking ranking = ranker.rank(named.view);
      if (ranking.empty()) continue;
      cases.push_back({named, ranking, estimate_bit_errors(tree, volume.summaries, named.view, ranking),
                       draw_picture(volume, named.view, ranking, kAllFinest)});
    }
  }
  std::vector<RoundingLoss> losses;
  for (int section = 0; section + 1 < kSections; ++section) {
    std::optional<LoadedVolume> rounded;
    for (const auto& [named, ranking, expected, exact] : cases) {
      if (std::isinf(expected[section]) || (section >= 2 && !std::isinf(expected[section - 2]))) continue;
      if (!rounded) rounded.emplace(load(kSectionBits[section]));
      losses.push_back({named.name, kSectionBits[section], expected[section],
                        mean_squared_error(draw_picture(*rounded, named.view, ranking, kAllFinest), exact)});
    }
  }
  return losses;
}

}  // namespace dlvr
