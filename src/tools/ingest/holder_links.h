#pragma once

#include <functional>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "common/base/fault.h"
#include "common/net/attachment.h"
#include "common/protocol/ingest.pb.h"
#include "common/protocol/storage.pb.h"

namespace dlvr {

// A writer's connections to holders. They are spread over several threads, since one core cannot encrypt for hundreds
// of links. Any thread may call it.
class HolderLinks {
 public:
  // Called on one of those threads, with the reason if the holder failed or stalled.
  using Answer = std::variant<wire::Stored, Fault>;
  using Answered = std::function<void(const Answer&)>;

  // `mbit_s` caps them all together. 0 is no cap.
  HolderLinks(const std::string& authority_pem, unsigned threads, double mbit_s);
  // Abandons the calls in progress, which are then never answered.
  ~HolderLinks();

  void put(const wire::IngestHolder& holder, wire::PutBlocks message, Attachment voxels, Answered answered);
  // `bytes` is their coded size.
  void take(const wire::IngestHolder& holder, wire::TakeBlocks order, size_t bytes, Answered answered);

 private:
  struct Loop;
  std::vector<std::unique_ptr<Loop>> loops_;
};

}  // namespace dlvr
