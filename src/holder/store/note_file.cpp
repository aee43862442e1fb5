#include "holder/store/note_file.h"

#include <array>
#include <system_error>

#include "common/base/fault.h"
#include "common/base/hash.h"

namespace dlvr {
namespace {

constexpr uint32_t kMaxNoteBytes = 64 << 20;

struct Head {
  std::array<char, 4> magic{'D', 'L', 'V', 'N'};
  uint32_t size = 0;
  uint64_t sum = 0;
};

}  // namespace

void write_note(Disk& disk, const std::string& name, const google::protobuf::Message& note) {
  const std::string text = note.SerializeAsString(), unfinished = name + ".unfinished";
  const auto bytes = std::as_bytes(std::span(text));
  const Head head{.size = static_cast<uint32_t>(bytes.size()), .sum = checksum(bytes)};
  try {
    const auto file = disk.open(unfinished, OpenMode::create);
    file->write(0, std::as_bytes(std::span(&head, 1)));
    file->write(sizeof head, bytes);
    file->sync();
    disk.rename(unfinished, name);
    disk.sync_names();
  } catch (const std::system_error& error) {
    throw Fault(FaultKind::unavailable, "disk_failed", std::string("the holder's disk failed: ") + error.what());
  }
}

NoteState load_note(Disk& disk, const std::string& name, google::protobuf::Message& note) {
  NoteState state = NoteState::damaged;
  try {
    const auto file = disk.open(name, OpenMode::read);
    Head head;
    if (file->read(0, std::as_writable_bytes(std::span(&head, 1))) && head.magic == Head().magic &&
        head.size <= kMaxNoteBytes) {
      std::string text(head.size, '\0');
      const auto bytes = std::as_writable_bytes(std::span(text));
      if (file->read(sizeof head, bytes) && checksum(bytes) == head.sum && note.ParseFromString(text))
        return NoteState::sound;
    }
  } catch (const std::system_error& error) {
    state = error.code().value() == ENOENT ? NoteState::absent : NoteState::unreadable;
  }
  note.Clear();
  return state;
}

}  // namespace dlvr
