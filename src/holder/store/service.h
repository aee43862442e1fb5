#pragma once

#include <memory>

#include "common/node/node.h"
#include "holder/store/folder_note.h"
#include "holder/store/new_block_room.h"
#include "holder/store/store.h"

namespace dlvr {

// Serves the calls of common/protocol/storage.proto, tells gateways of lost copies, and watches the disk.
class StorageService {
 public:
  // Its worker threads call `pace` between small pieces of work. See DiskWatch for `start_again`. The loop must have
  // stopped before this goes.
  StorageService(Node& node, Store& store, Pace pace, std::function<void()> start_again);
  ~StorageService();

  FolderNote& folder_note() const;
  NewBlockRoom& room_to_derive() const;
  // Throws a Fault unless the caller may read that timestep.
  Async<> require_reader(ConnectionPtr caller, std::string grant, wire::TimestepKey of) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace dlvr
