#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/fault.h"
#include "common/net/attachment.h"
#include "common/protocol/ingest.pb.h"
#include "common/protocol/storage.pb.h"

namespace dlvr {

// A writer's connections to holders. They are spread over several threads, since one core cannot encrypt for hundreds
// of links. Any thread may call put().
class HolderLinks {
 public:
  // Called on one of those threads, with the reason if the holder failed or stalled.
  using Answered = std::function<void(std::optional<Fault>)>;

  HolderLinks(const std::string& authority_pem, unsigned threads);
  // Abandons the calls in progress, which are then never answered.
  ~HolderLinks();

  void put(const wire::IngestHolder& holder, wire::PutBlocks message, Attachment voxels, Answered answered);

 private:
  struct Loop;
  std::vector<std::unique_ptr<Loop>> loops_;
};

}  // namespace dlvr
