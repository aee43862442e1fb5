// A gateway's part in keeping data: datasets, blocks, members, tokens and repair.
//
// Everything here runs on the gateway's event loop, and throws a Fault whose kind is the HTTP status to answer with.
// Before it answers that something is absent or not ready, it catches up with the catalog, so what one gateway has
// acknowledged holds on all of them. While the catalog is down, whatever only reads answers from memory, for
// as long as the holders vouch that nothing has been recalled (keeper/lease.h).
#pragma once

#include <boost/asio/thread_pool.hpp>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "net/async.h"
#include "protocol/admin.h"
#include "protocol/dataset.h"
#include "score/timestep.h"

namespace dlvr {

class Node;

// The reason of the Fault that says this gateway may have missed a deletion or a revocation, and cannot find out. Hang
// up instead of answering, which sends the client to another gateway.
constexpr const char* kCutOff = "cut_off";

struct BlockPath {
  std::string dataset;
  uint32_t timestep = 0;
  BlockId block = 0;
  std::optional<BlockId> last;  // An upload may cover the box of blocks from `block` up to this one.
};

class Keeper {
 public:
  // Starts following the catalog, feeds the node's Fleet with its holders, and answers holders' joins. The loop
  // must have stopped before the Keeper goes.
  Keeper(Node& node, boost::asio::thread_pool& workers);
  ~Keeper();

  // These two do no I/O when warm.
  Async<User> authenticate(std::string token);
  // Without a timestep, the first that is ready. A stalled catalog does not make its refusal late.
  Async<ReadyTimestep> ready_timestep(std::string dataset, std::optional<uint32_t> timestep);
  // How many bytes of that timestep's summaries are still to come from the catalog. It sends for them.
  size_t fetch_summaries(const std::string& dataset, std::optional<uint32_t> timestep);

  Async<DatasetState> create_dataset(Dataset description);
  Async<DatasetState> dataset(std::string name);
  Async<std::vector<DatasetState>> datasets();
  Async<void> delete_dataset(std::string name);

  Async<std::vector<BlockId>> saved_blocks(std::string dataset, uint32_t timestep);

  // How long the body of this block's upload must be.
  Async<size_t> upload_bytes(BlockPath path);
  Async<void> save_block(BlockPath path, std::string upload);
  Async<std::string> read_block(BlockPath path);
  Async<std::vector<BlockHolder>> block_holders(BlockPath path);

  // The bodies and answers are the messages of protocol/ingest.proto.
  Async<std::string> plan_ingest(std::string body);
  Async<std::string> commit_ingest(std::string body);

  // Returns the token, which is not kept. A user has one token, so a name in use is a conflict.
  Async<std::string> create_token(User user);
  Async<void> revoke_token(std::string user);
  Async<std::vector<User>> users();

  // Never asks the catalog. Lets a long-lived stream notice that its token was revoked.
  Async<std::optional<User>> user_of(std::string token) const;

  // The public URLs, from memory.
  std::vector<std::string> gateways() const;

  // Whether this gateway has read the catalog since it started, and has not been retired.
  bool started() const;
  // Returns if it may answer from memory, and otherwise throws the kCutOff Fault.
  Async<void> require_lease() const;

  Async<ClusterStatus> status();

  // Starts moving every copy off the holder, or calls that off. status() shows how many are left.
  Async<void> drain(std::string holder, bool draining);
  // Makes every gateway shut the holder out, for good. Its copies are made again from the others.
  Async<void> revoke_holder(std::string holder);
  // Stops naming the gateway to clients, and waiting for it. If it runs, it serves nobody until it is restarted.
  Async<void> retire_gateway(std::string gateway);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace dlvr
