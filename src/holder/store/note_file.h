// A small file beside a store's packs: one protobuf message, and its checksum.
#pragma once

#include <google/protobuf/message.h>

#include "holder/store/disk.h"

namespace dlvr {

// After a crash the file has its old content or the new. Throws a Fault, "disk_failed".
void write_note(Disk& disk, const std::string& name, const google::protobuf::Message& note);

// An unreadable note may be sound, and be read at another try.
enum class NoteState { sound, absent, damaged, unreadable };
// Leaves `note` empty unless it is sound.
[[nodiscard]] NoteState load_note(Disk& disk, const std::string& name, google::protobuf::Message& note);

// For a note that can be done without.
[[nodiscard]] inline bool read_note(Disk& disk, const std::string& name, google::protobuf::Message& note) {
  return load_note(disk, name, note) == NoteState::sound;
}

}  // namespace dlvr
