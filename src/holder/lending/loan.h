// The two ends of one exchange of tiles. It does no I/O.
#pragma once

#include <functional>
#include <optional>

#include "common/net/connection.h"
#include "common/protocol/brick_key.h"
#include "common/protocol/copy.h"
#include "common/protocol/lending.pb.h"
#include "common/tiles/tile_set.h"

namespace dlvr {

// A lender turns further ones away.
constexpr int kMostCallsOfOneBorrower = 8;

// Some tiles of one level of a block, with the checksums that tie them to its fingerprint.
struct CheckedTiles {
  LevelChecksums checksums{};
  TileSet tiles;
};

using ChooseTiles = std::function<TileSelection(const TileIndex&)>;

// What a borrower needs of one brick, and has so far.
struct Need {
  BrickKey key;
  TreeBox block;
  ChooseTiles choose;
  std::optional<CheckedTiles> held;
  TileSelection wanted;  // Follows `held`'s index.
  bool is_own = false;

  void hold(CheckedTiles tiles);
  bool is_met() const { return held && covers(held->tiles.depths(), wanted); }
};

// Asks for what is not met. Leaves the ticket to the caller.
wire::Borrow ask_for(std::span<const Need> needs, size_t most_bytes);

// Takes the answer to that, and says whether it brought anything. Throws a Fault if it fails a check.
bool take_loan(const Geometry& geometry, const Parcel<wire::Loan>& loan, std::span<Need> needs);

// Gives a brick's index with as much of the chosen tiles as the lender has, or nothing.
using FindTiles = std::function<std::optional<CheckedTiles>(const BrickKey&, const Geometry&, const ChooseTiles&)>;

// Throws a forbidden Fault if the request goes beyond the terms.
Parcel<wire::Loan> lend(const wire::LoanTerms& terms, const wire::Borrow& request, const FindTiles& find);

}  // namespace dlvr
