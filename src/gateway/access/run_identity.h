#pragma once

#include <string>
#include <vector>

#include "common/node/node.h"
#include "common/protocol/catalog.pb.h"

namespace dlvr {

// What proves, without asking any other node, that an earlier run of a gateway is over. Each run has *marks* that no
// process alive at the same time can have:
//  - its port, in its network and since its machine's boot,
//  - its lock on `data_dir`, since that boot. A copy of the folder is another one.
//  - its own random id, which it leaves in `data_dir` for the next run once it has stopped serving for good.
class RunIdentity {
 public:
  explicit RunIdentity(Node& node);

  const std::vector<std::string>& marks() const { return marks_; }
  // Whether the session is of this process, or of one that has ended.
  bool has_had(const record::Session& session) const;

 private:
  std::vector<std::string> marks_;
  std::vector<std::string> stopped_;  // The ids of the last few runs that were stopped here.
};

}  // namespace dlvr
