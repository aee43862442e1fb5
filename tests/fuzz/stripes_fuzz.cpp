// No bytes from a holder make the compositor touch memory that is not its own.
#include <hwy/targets.h>

#include <thread>

#include "common/base/check.h"
#include "image/composite/compose.h"
#include "image/composite/packed_stripe.h"

namespace dlvr {
namespace {

constexpr int kWidth = 77, kHeight = 13;

// Most random headers are refused, so this one is made right as far as is_well_formed() looks.
std::string with_fitting_header(std::string_view bytes) {
  StripeHeader header;
  std::memcpy(&header, bytes.data(), sizeof header);
  header.version = kStripeFormatVersion;
  header.index %= stripe_count(kHeight);
  header.last_column %= kWidth / kQuadSide + 1;
  header.first_column %= header.last_column + 1;
  header.body_bytes = bytes.size() - sizeof header;
  header.code_bytes %= header.body_bytes + 1;
  header.tops_bytes %= header.body_bytes - header.code_bytes + 2;
  return std::string(reinterpret_cast<const char*>(&header), sizeof header).append(bytes.substr(sizeof header));
}

void in_turn(int count, const std::function<void(int)>& job) {
  while (count-- > 0) job(count);
}

void compose(std::string_view bytes) {
  const std::string fitting = with_fitting_header(bytes);
  DLVR_CHECK(is_well_formed(fitting, kWidth, kHeight));
  std::vector<Layer> layers{{fitting, ~StripeMask{0}}};
  if (is_well_formed(bytes, kWidth, kHeight)) layers.push_back({bytes, ~StripeMask{0}});
  compose_png({.width = kWidth, .height = kHeight}, layers, "{}", in_turn);
}

}  // namespace
}  // namespace dlvr

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < sizeof(dlvr::StripeHeader) || size > 100'000) return 0;
  static const std::vector<int64_t> targets = hwy::SupportedAndGeneratedTargets();
  hwy::SetSupportedTargetsForTest(targets[data[0] % targets.size()]);
  // A new thread has new scratch room, which ends where this input's bounds do.
  std::thread(dlvr::compose, std::string_view(reinterpret_cast<const char*>(data), size)).join();
  return 0;
}
