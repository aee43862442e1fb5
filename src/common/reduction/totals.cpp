#include "common/reduction/totals.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include "common/protocol/convert.h"

namespace dlvr {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

// Most are floats, whose last bytes are 0.
void write(double value, CodedOutputStream& out) {
  out.WriteVarint64(__builtin_bswap64(std::bit_cast<uint64_t>(value)));
}

void write(const ReproducibleSum& sum, CodedOutputStream& out) {
  out.WriteVarint32(sum.top);
  for (const uint64_t digit : sum.digits)
    out.WriteVarint64(WireFormatLite::ZigZagEncode64(static_cast<int64_t>(digit)));
}

uint64_t read_number(CodedInputStream& in) {
  uint64_t number = 0;
  require_wire(in.ReadVarint64(&number), "totals");
  return number;
}

double read_double(CodedInputStream& in) { return std::bit_cast<double>(__builtin_bswap64(read_number(in))); }

ReproducibleSum read_sum(CodedInputStream& in) {
  const uint64_t top = read_number(in);
  require_wire(top < ReproducibleSum::kPlaces, "totals");
  ReproducibleSum sum{.top = static_cast<int>(top)};
  for (uint64_t& digit : sum.digits) digit = WireFormatLite::ZigZagDecode64(read_number(in));
  return sum;
}

Extreme read_extreme(CodedInputStream& in, int finest_tier) {
  Extreme extreme{read_double(in)};
  for (int32_t& index : extreme.voxel) index = static_cast<int32_t>(read_number(in) & INT32_MAX);
  const uint64_t tier = read_number(in);
  require_wire(std::cmp_less_equal(tier, finest_tier), "totals");
  extreme.tier = static_cast<int>(tier);
  return extreme;
}

}  // namespace

Totals::Totals(const wire::Reduction& reduction)
    : counts_(bin_count(reduction)),
      finest_tier_(std::max(finest_tier(reduction), 0)),
      volumes_(finest_tier_ > 0 ? size() : 0),
      weights_(reduction.has_weight() ? size() : 0),
      moments_(reduction.kind() == wire::Reduction::COUNTS ? 0 : size()) {}

void Totals::add(size_t bin, const BinSums& sums) {
  counts_[bin] += sums.count;
  if (!volumes_.empty()) volumes_[bin].add(ReproducibleSum::of(sums.volume));
  if (!weights_.empty()) weights_[bin].add(ReproducibleSum::of(sums.weights));
  if (moments_.empty()) return;
  Moments& moments = moments_[bin];
  moments.values.add(ReproducibleSum::of(sums.values));
  moments.squares.add(ReproducibleSum::of(sums.squares));
  // Adding 0 turns -0 into 0. They are equal, so whichever came first would stay.
  moments.low = std::min(moments.low, sums.low + 0.0);
  moments.high = std::max(moments.high, sums.high + 0.0);
}

std::string Totals::packed() const {
  std::string bytes;
  {
    google::protobuf::io::StringOutputStream stream(&bytes);
    CodedOutputStream out(&stream);
    for (const Extreme& extreme : {lowest, highest}) {
      write(extreme.value, out);
      for (const int32_t index : extreme.voxel) out.WriteVarint32(index);
      out.WriteVarint32(extreme.tier);
    }
    for (size_t bin = 0, next = 0; bin < size(); ++bin) {
      if (counts_[bin] == 0) continue;
      out.WriteVarint64(bin - std::exchange(next, bin + 1));
      out.WriteVarint64(counts_[bin]);
      if (!volumes_.empty()) write(volumes_[bin], out);
      if (!weights_.empty()) write(weights_[bin], out);
      if (moments_.empty()) continue;
      write(moments_[bin].values, out);
      write(moments_[bin].squares, out);
      write(moments_[bin].low, out);
      write(moments_[bin].high, out);
    }
  }
  return bytes;
}

void Totals::add_packed(std::span<const std::byte> packed) {
  CodedInputStream in(reinterpret_cast<const uint8_t*>(packed.data()), static_cast<int>(packed.size()));
  for (Extreme* extreme : {&lowest, &highest}) extreme->lower_to(read_extreme(in, finest_tier_));
  for (size_t bin = 0; std::cmp_less(in.CurrentPosition(), packed.size()); ++bin) {
    const uint64_t gap = read_number(in);
    require_wire(gap < size() - bin, "totals");
    bin += gap;
    counts_[bin] += read_number(in);
    if (!volumes_.empty()) volumes_[bin].add(read_sum(in));
    if (!weights_.empty()) weights_[bin].add(read_sum(in));
    if (moments_.empty()) continue;
    Moments& moments = moments_[bin];
    moments.values.add(read_sum(in));
    moments.squares.add(read_sum(in));
    moments.low = std::min(moments.low, read_double(in));
    moments.high = std::max(moments.high, read_double(in));
  }
}

BinSums Totals::at(size_t bin) const {
  BinSums sums{counts_[bin]};
  if (!volumes_.empty()) sums.volume = volumes_[bin].value();
  sums.weights = weights_.empty() ? sums.volume : weights_[bin].value();
  if (moments_.empty()) return sums;
  const Moments& moments = moments_[bin];
  return {sums.count,   sums.weights, moments.values.value(), moments.squares.value(), moments.low,
          moments.high, sums.volume};
}

}  // namespace dlvr
