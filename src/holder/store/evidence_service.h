#pragma once

#include "holder/store/dataset_notes.h"
#include "holder/store/folder_note.h"
#include "holder/store/holder_notes.h"
#include "holder/store/receipts.h"
#include "holder/store/set_aside.h"
#include "holder/store/workers.h"

namespace dlvr {

// A folder that was filled under another authority tells nothing until a gateway has let it in. This waits a while for
// that, and then throws an unavailable Fault.
Async<> require_admitted(const FolderNote& folder);

// Serves the calls of common/protocol/evidence.proto.
class EvidenceService {
 public:
  EvidenceService(Node& node, StorageWorkers& workers);

  uint64_t set_aside_bytes() const { return marks_.bytes(std::chrono::system_clock::now()); }
  FolderNote& folder() { return folder_; }
  SetAsideMarks& marks() { return marks_; }

 private:
  enum class Work { reads, writes, notes };
  // `answer` runs on a worker.
  template <class Request, class Answer>
  void serve(Node& node, StorageWorkers& workers, Work kind, Answer answer, Lane reply_lane = Lane::control);

  FolderNote folder_;
  DatasetNotes notes_;
  HolderNotes holders_;
  Receipts receipts_;
  SetAsideMarks marks_;
};

}  // namespace dlvr
