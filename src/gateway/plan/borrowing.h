// Shares a piece that is too much for its own holders with idle ones, which borrow the tiles under their stripes.
#pragma once

#include <span>

#include "gateway/plan/assign.h"

namespace dlvr {

// Books what a borrower's share takes of its lender.
void book_lender(const Share& share, Priority priority, std::span<HolderModel> holders, Time now);

}  // namespace dlvr
