// A small file beside a store's packs: one protobuf message, and its checksum.
#pragma once

#include <google/protobuf/message.h>

#include "holder/store/disk.h"

namespace dlvr {

// After a crash the file has its old content or the new. Throws a Fault, "disk_failed".
void write_note(Disk& disk, const std::string& name, const google::protobuf::Message& note);

// False if the file is absent, unreadable or damaged.
[[nodiscard]] bool read_note(Disk& disk, const std::string& name, google::protobuf::Message& note);

}  // namespace dlvr
