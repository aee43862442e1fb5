#pragma once

#include "gateway/blocks/upload_target.h"

namespace dlvr {

// Returns once the tree is on record, and synced on holders in three groups. The same tree again is harmless, and
// another is a conflict. A uniform dataset has its tree from the start.
Async<> save_tree(Context& context, Recovery& recovery, UploadTarget target, BlockTree tree);

}  // namespace dlvr
