#pragma once

#include <map>
#include <vector>

#include "common/net/gateway_lines.h"
#include "common/protocol/evidence.pb.h"
#include "common/volume/keys.h"

namespace dlvr {

constexpr Fingerprint made_up_fingerprint(BlockId block) { return scramble(block + 1); }

// Answers a gateway's calls about storage as a holder would, but keeps only the names of its blocks and regions.
class StandInHolder {
 public:
  StandInHolder(asio::io_context& loop, const Credentials& credentials, const std::string& gateway);

  asio::io_context& loop() { return endpoint_.loop(); }
  std::string listen() { return endpoint_.listen("127.0.0.1:0", Role::gateway); }
  void set_in_service(bool in_service) { endpoint_.set_in_service(in_service); }
  // It comes back at once, with no blocks or regions.
  void wipe();

  std::map<TimestepKey, std::vector<BlockId>> blocks;
  std::vector<RegionKey> regions;
  std::shared_ptr<const wire::HolderList> all_holders;  // As if a gateway had sent it.

 private:
  template <class Request, class Answer>
  void serve(Answer answer, Duration work = {});
  void serve_blocks();
  void serve_reductions();
  void serve_notes();
  static Async<> beat(ConnectionPtr gateway);
  wire::Inventory inventory(const wire::TakeInventory& request);
  wire::Stored add_region(const wire::RegionKey& region);
  wire::Stored drop(const wire::DropData& request);

  Endpoint endpoint_;
  GatewayLines lines_;
  ConnectionPtr gateway_;
  wire::NotedDatasets noted_;
  std::map<uint64_t, Attachment> kept_;
};

}  // namespace dlvr
