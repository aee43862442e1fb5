#include "holder/lending/loan.h"

#include <algorithm>

#include "common/base/fault.h"
#include "common/protocol/convert.h"

namespace dlvr {
namespace {

constexpr size_t kMostLoanBytes = 4 << 20;

// Two holders' encoders may have cut the same voxels into different layers.
uint64_t name_of(const TileIndex& index) { return checksum(std::as_bytes(std::span(index.entries()))) | 1; }

TileSelection selection_of(const std::string& depths) { return {depths.begin(), depths.end()}; }
std::string to_depths(const TileSelection& selection) { return {selection.begin(), selection.end()}; }

// The first few that fit.
std::vector<TilePiece> within(size_t bytes, std::vector<TilePiece> pieces) {
  size_t count = 0;
  for (; count < pieces.size() && pieces[count].size <= bytes; ++count) bytes -= pieces[count].size;
  pieces.resize(count);
  return pieces;
}

void lend_brick(const BrickKey& key, const Geometry& geometry, const wire::WantedTiles& wanted, size_t room,
                const FindTiles& find, wire::LentTiles& lent, std::string& bytes) {
  const TileSelection held = selection_of(wanted.held_depths()), asked = selection_of(wanted.wanted_depths());
  const auto fitting = [&](const TileIndex& index) {
    TileSelection selection = index.nothing();
    if (name_of(index) != wanted.index()) return selection;
    for (const TilePiece& piece : within(room, index.pieces(held, asked))) selection[piece.tile] = piece.section + 1;
    return selection;
  };
  const std::optional<CheckedTiles> found = find(key, geometry, fitting);
  if (!found) return;
  const size_t before = bytes.size();
  const TileSet& tiles = found->tiles;
  if (name_of(tiles.index()) != wanted.index()) {
    lent.mutable_checksums()->Add(found->checksums.begin(), found->checksums.end());
    tiles.index().append_to(bytes);
  } else {
    TileSelection given = asked;
    std::ranges::transform(given, tiles.depths(), given.begin(), [](uint8_t a, uint8_t b) { return std::min(a, b); });
    tiles.append(within(room, tiles.index().pieces(held, given)), bytes);
    lent.set_depths(to_depths(given));
  }
  lent.set_bytes(bytes.size() - before);
}

}  // namespace

void Need::hold(CheckedTiles tiles) {
  wanted = choose(tiles.tiles.index());
  held = std::move(tiles);
}

wire::Borrow ask_for(std::span<const Need> needs, size_t most_bytes) {
  wire::Borrow request;
  request.set_most_bytes(most_bytes);
  for (const Need& need : needs) {
    if (need.is_met()) continue;
    wire::WantedTiles& wanted = *request.add_wanted();
    wanted.set_block(need.key.corner);
    wanted.set_level(need.key.level);
    wanted.set_fingerprint(need.key.fingerprint);
    if (!need.held) continue;
    wanted.set_index(name_of(need.held->tiles.index()));
    wanted.set_held_depths(to_depths(need.held->tiles.depths()));
    wanted.set_wanted_depths(to_depths(need.wanted));
  }
  return request;
}

bool take_loan(const Geometry& geometry, const Parcel<wire::Loan>& loan, std::span<Need> needs) {
  std::span<const std::byte> rest = loan.attachment.bytes();
  auto lent = loan.message.lent().begin();
  for (Need& need : needs) {
    if (need.is_met()) continue;
    require_wire(lent != loan.message.lent().end() && lent->bytes() <= rest.size(), "loan");
    const auto bytes = rest.first(lent->bytes());
    rest = rest.subspan(bytes.size());
    if (!lent->checksums().empty()) {
      const LevelChecksums checksums = checksums_from_wire(lent->checksums());
      require_wire(fingerprint_of(checksums) == need.key.fingerprint, "fingerprint");
      const IndexBox box = BlockTree(geometry).voxels_of(need.block, need.key.level, kBorder);
      need.hold({checksums, TileSet(std::make_shared<const TileIndex>(box, checksums[need.key.level], bytes))});
    } else if (!bytes.empty()) {
      require_wire(need.held.has_value(), "loan");
      TileSet& tiles = need.held->tiles;
      tiles.add(within(bytes.size(), tiles.lacking(selection_of(lent->depths()))),
                {reinterpret_cast<const char*>(bytes.data()), bytes.size()});
    }
    ++lent;
  }
  return rest.size() < loan.attachment.size();
}

Parcel<wire::Loan> lend(const wire::LoanTerms& terms, const wire::Borrow& request, const FindTiles& find) {
  const Geometry geometry = from_wire(terms.geometry());
  const size_t most_bytes = std::min<size_t>(request.most_bytes(), kMostLoanBytes);
  require_wire(request.wanted_size() <= terms.blocks_size(), "list of blocks");
  wire::Loan loan;
  std::string bytes;
  for (const wire::WantedTiles& wanted : request.wanted()) {
    if (std::ranges::find(terms.blocks(), wanted.block()) == terms.blocks().end())
      throw Fault(FaultKind::forbidden, "bad_ticket", "the ticket is for other blocks");
    require_wire(wanted.level() < kLevels, "level");
    const BrickKey key{from_wire(terms.of()), 0, static_cast<Level>(wanted.level()), wanted.block(),
                       wanted.fingerprint()};
    wire::LentTiles& lent = *loan.add_lent();
    if (bytes.size() < most_bytes) lend_brick(key, geometry, wanted, most_bytes - bytes.size(), find, lent, bytes);
  }
  return {std::move(loan), Attachment::of(std::move(bytes))};
}

}  // namespace dlvr
