#pragma once

#include <boost/asio/thread_pool.hpp>

#include <filesystem>
#include <functional>

#include "common/node/node.h"
#include "common/protocol/storage.pb.h"
#include "holder/store/folder_note.h"

namespace dlvr {

// Tells some gateway where this holder is. It does so at each start, and again whenever the catalog may have forgotten
// it: when a gateway says so, or when none has been heard for a while. It ends the process if the folder is of another
// cluster.
class Joiner {
 public:
  // `speed` gives wire::Load's usual_speed, or 0 until that is measured. Joining waits for it.
  // `gateways_file` keeps the gateways' addresses for the next start, since those of the config may all have gone.
  Joiner(Node& node, FolderNote& folder, std::function<float()> speed, std::filesystem::path gateways_file);

 private:
  Async<> run();
  std::string gateway_for(size_t turn) const;
  Async<> keep_gateways();
  Async<bool> try_join(std::string gateway);

  Node& node_;
  FolderNote& folder_;
  std::function<float()> speed_;
  const std::filesystem::path gateways_file_;
  std::vector<std::string> kept_gateways_;
  asio::thread_pool writer_{1};
  bool must_join_ = false;
  std::string refusal_;  // One that lasts until the operator acts.
};

}  // namespace dlvr
