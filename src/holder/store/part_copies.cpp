#include "holder/store/part_copies.h"

#include <bit>

#include "common/protocol/convert.h"
#include "common/tiles/coded_level.h"
#include "common/view/bits.h"
#include "common/volume/bundles.h"
#include "common/volume/sections.h"

namespace dlvr {
namespace {

// Not with_bits(), which sets the next bit. Zeros cost less to store, and drawing rounds the voxels in any case.
void clear_low_bits(std::span<float> values, int bits) {
  constexpr uint32_t kExponent = 0x7F80'0000;
  const uint32_t kept = ~0U << (kEveryBit - bits);
  for (float& value : values) {
    const auto word = std::bit_cast<uint32_t>(value);
    value = std::bit_cast<float>(word & kExponent ? word & kept : 0);
  }
}

struct PartToCut {
  explicit PartToCut(const wire::CutPart& request) : tree(from_wire(request.geometry())) {
    const std::vector<BlockKey> keys = from_wire(request.block());
    require_wire(keys.size() == 1 && keys[0].block < tree.leaf_count() && request.octant() < 8, "part");
    require_wire(request.bits() >= kFewestBits && request.bits() < kEveryBit, "number of bits");
    block = keys[0];
    part = tree.leaf(block.block).octant(static_cast<int>(request.octant()));
    require_wire(!is_empty(tree.voxels_of(part)), "part");
  }

  BlockTree tree;
  BlockKey block;
  TreeBox part;
};

}  // namespace

// The tiles that are read, the floats, and their code twice.
size_t bytes_to_cut(const wire::CutPart& request) {
  const PartToCut cut(request);
  return 3 * sizeof(float) * cut.tree.voxels_of(cut.part, 0, kBorder).count();
}

Parcel<wire::PartCopies> cut_part(Store& store, const wire::CutPart& request, const Pace& pace) {
  const auto [tree, block, part] = PartToCut(request);
  wire::PartCopies answer;
  answer.set_bits(request.bits());
  answer.set_exact_bytes(store.bytes_of(block, 0, kCoarsest) * tree.voxels_of(part).count() /
                         tree.voxels_of(tree.leaf(block.block)).count());
  wire::BlockCopy& copy = *answer.add_copies();
  copy.set_block(block.block);
  std::string coded;
  for (Level level = 0; level < kLevels; ++level) {
    const IndexBox box = tree.voxels_of(part, level, kBorder);
    Voxels voxels = store.read(block, level, box);
    require_wire(voxels.box == box, "geometry");
    pace();
    clear_low_bits(voxels.values, static_cast<int>(request.bits()));
    const size_t start = coded.size();
    copy.add_checksums(encode_level(box, voxels.values, coded));
    copy.add_coded_bytes(coded.size() - start);
  }
  return {std::move(answer), Attachment::of(std::move(coded))};
}

size_t bytes_to_read(const Store& store, const wire::ReadBundle& request) {
  size_t bytes = 0;
  for (const ItemKey& part : store.parts_of(from_wire(request.bundle()))) bytes += store.bytes_of(part, 0, kCoarsest);
  return bytes;
}

Parcel<wire::PartCopies> read_bundle(Store& store, const wire::ReadBundle& request) {
  const RegionKey bundle = from_wire(request.bundle());
  const auto absent = [] { return Fault(FaultKind::not_found, "absent", "the holder has no such bundle"); };
  if (!bundle.is_bundle() || !store.has(bundle)) throw absent();
  wire::PartCopies answer;
  answer.set_bits(store.bits_of(bundle));
  std::string coded;
  coded.reserve(bytes_to_read(store, request));
  for (const ItemKey& part : store.parts_of(bundle)) {
    const std::optional<PackItem> item = store.append_coded(part, 0, kCoarsest, coded);
    if (!item || store.bits_of(part) != static_cast<int>(answer.bits())) throw absent();
    wire::BlockCopy& copy = *answer.add_copies();
    copy.set_block(item->id);
    copy.mutable_checksums()->Add(item->checksums.begin(), item->checksums.end());
    copy.mutable_coded_bytes()->Add(item->coded_bytes.begin(), item->coded_bytes.end());
  }
  return {std::move(answer), Attachment::of(std::move(coded))};
}

BundleDraft::BundleDraft(const Geometry& geometry, const RegionKey& bundle)
    : geometry_(geometry), bundle_(bundle), items_{{PackItem::of_bundle(bundle), {}, true}} {}

std::vector<NewItem> BundleDraft::check(std::span<const BlockId> blocks, const Parcel<wire::PartCopies>& answer) const {
  const auto& copies = answer.message.copies();
  require_wire(static_cast<int>(answer.message.bits()) == bundle_.bits &&
                   std::ranges::is_permutation(blocks, copies, {}, {}, &wire::BlockCopy::block),
               "list of parts");
  const BlockTree tree(geometry_);
  const int octant = Bundles::octant_of(bundle_.corner);
  auto voxels = answer.attachment.bytes();
  std::vector<NewItem> more;
  for (const wire::BlockCopy& copy : copies) {
    const TreeBox part = tree.leaf(copy.block()).octant(octant);
    const CodedCopy coded(tree.geometry_of(part), IndexBox::of(part.at), copy, 0, kCoarsest, voxels);
    for (Level level = 0; level < kLevels; ++level) coded.check_tiles(level);
    more.push_back({{copy.block(), 0, coded.checksums()}, coded.levels(), true});
  }
  return more;
}

void BundleDraft::add(std::span<const NewItem> checked, const Parcel<wire::PartCopies>& answer) {
  items_.insert(items_.end(), checked.begin(), checked.end());
  attachments_.push_back(answer.attachment);
  bytes_ += answer.attachment.size();
  exact_bytes_ += answer.message.exact_bytes();
}

// Frames are drawn with whole sections, so a number of bits in between would serve no more of them.
int BitSearch::next() const { return is_over_ ? 0 : kSectionBits[step_]; }

bool BitSearch::note(uint64_t bytes, uint64_t allowed_bytes) {
  const bool fits = bytes <= allowed_bytes;
  const int direction = fits ? 1 : -1;
  step_ += direction;
  // Three more bits take about twice the bytes, or more.
  is_over_ = (fits && 2 * bytes > allowed_bytes) || std::exchange(direction_, direction) == -direction || step_ < 0 ||
             kSectionBits[step_] == kEveryBit;
  return fits;
}

}  // namespace dlvr
