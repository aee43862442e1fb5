// Shares a piece that is too much for its own holders with idle ones, which borrow the tiles under their stripes.
#pragma once

#include <span>

#include "gateway/plan/assign.h"

namespace dlvr {

// About how many bytes a loan of this share of a brick's tiles has.
double loan_bytes(const Geometry& geometry, const BrickKey& key, double share);

// Books what a borrower's share takes of its lender.
void book_lender(const Share& share, Priority priority, std::span<HolderModel> holders, Time now);

}  // namespace dlvr
