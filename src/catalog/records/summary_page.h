// A page of summaries, as the catalog stores it: their own bytes, or once the page is full a shorter code of them.
// See docs/internals/formats.md.
#pragma once

#include <span>
#include <string>

#include "catalog/records/page.h"

namespace dlvr {

// Only for a page whose blocks are all saved, since no release then changes it. Leaves one as it is that is packed
// already, has fewer than kPageBlocks, or would not shrink.
std::string pack_summaries(std::string page);

// Of either form. Throws damaged_record().
void unpack_summaries(const std::string& page, std::span<Summary> summaries);

}  // namespace dlvr
