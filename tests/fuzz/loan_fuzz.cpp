// Damages one message of an exchange of tiles. What the borrower then holds decodes to the lender's voxels.
#include <cmath>

#include "allowing_faults.h"
#include "common/base/check.h"
#include "common/protocol/convert.h"
#include "common/tiles/coded_level.h"
#include "flipped.h"
#include "holder/lending/loan.h"

namespace dlvr {
namespace {

const Geometry kGeometry{{32, 24, 8}, 32};
const IndexBox kBox = stored_box(kGeometry, IndexBox::of({0, 0, 0}), 0);
constexpr size_t kStepBytes = 8000;

CheckedTiles whole_copy() {
  std::vector<float> values(kBox.count());
  for (size_t n = 0; n < values.size(); ++n) values[n] = 2 + std::sin(0.01F * n);
  std::string coded;
  const uint64_t sum = encode_level(kBox, values, coded);
  return {{sum, 1, 2, 3}, TileSet(kBox, sum, std::move(coded))};
}

std::vector<float> values_of(const TileSet& tiles) {
  std::vector<float> values(kBox.count());
  tiles.decode(tiles.depths(), kBox, values);
  return values;
}

// Each step has three parts: the request, the answer and its attachment.
void exchange(int damaged_part, std::span<const uint8_t> flips) {
  static const CheckedTiles kCopy = whole_copy();
  static const std::vector<float> kValues = values_of(kCopy.tiles);
  wire::LoanTerms terms;
  *terms.mutable_geometry() = to_wire(kGeometry);
  terms.add_blocks(0);
  std::vector<Need> needs{{{{}, 0, 0, 0, fingerprint_of(kCopy.checksums)}, {}, &TileIndex::everything}};
  for (int step = 0; !needs[0].is_met(); ++step) {
    DLVR_CHECK(step < 20);
    const auto sent = [&](int part, const auto& good) {
      return flipped(good, 3 * step + part == damaged_part ? flips : flips.first(0));
    };
    with_message<wire::Borrow>(sent(0, ask_for(needs, kStepBytes).SerializeAsString()), [&](const auto& request) {
      const Parcel<wire::Loan> loan = lend(terms, request, [](const auto&, const auto&, const ChooseTiles& choose) {
        choose(kCopy.tiles.index());
        return kCopy;
      });
      with_message<wire::Loan>(sent(1, loan.message.SerializeAsString()), [&](const auto& answer) {
        take_loan(kGeometry, {answer, Attachment::of(sent(2, loan.attachment.bytes()))}, needs);
      });
    });
  }
  DLVR_CHECK(values_of(needs[0].held.value().tiles) == kValues);
}

}  // namespace
}  // namespace dlvr

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  google::protobuf::SetLogHandler(nullptr);
  if (size > 0) dlvr::exchange(data[0] % 9, {data + 1, size - 1});
  return 0;
}
