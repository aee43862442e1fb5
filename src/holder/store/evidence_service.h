#pragma once

#include "holder/store/dataset_notes.h"
#include "holder/store/holder_notes.h"
#include "holder/store/receipts.h"
#include "holder/store/set_aside.h"
#include "holder/store/workers.h"

namespace dlvr {

// Serves the calls of common/protocol/evidence.proto.
class EvidenceService {
 public:
  EvidenceService(Node& node, StorageWorkers& workers);

  uint64_t set_aside_bytes() const { return marks_.bytes(std::chrono::system_clock::now()); }

 private:
  DatasetNotes notes_;
  HolderNotes holders_;
  Receipts receipts_;
  SetAsideMarks marks_;
};

}  // namespace dlvr
