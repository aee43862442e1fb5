// Tells a store's files from others that share its folder. It changes or removes only its own.
#pragma once

#include <string_view>

#include "holder/store/disk.h"

namespace dlvr {

// Whether a store gives this name to a file while it writes it.
bool is_own_unfinished(std::string_view name);

// Throws a conflict Fault if no store has been here, and a file has a name that one would use.
void require_names_free(Disk& disk);

// Whether this folder has files, and no store has been there.
bool is_anothers_folder(const std::filesystem::path& dir);

}  // namespace dlvr
