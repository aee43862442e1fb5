// The two ends of wire::ReadTiles.
#pragma once

#include <boost/asio/thread_pool.hpp>

#include "common/protocol/tile_reads.pb.h"
#include "holder/lending/loan.h"
#include "holder/store/service.h"

namespace dlvr {

class TileServer {
 public:
  // `pace` lets frames go first.
  TileServer(Node& node, Store& store, const StorageService& storage, Pace pace);

 private:
  Async<Parcel<wire::Loan>> serve(Incoming<wire::ReadTiles> call);

  const StorageService& storage_;
  const FindTiles find_;
  std::optional<asio::thread_pool> reader_;  // Most holders never need it.
};

// Gives the need met, or throws a Fault. It sets the tiles of `request`.
Async<Need> read_tiles_from(ConnectionPtr peer, wire::ReadTiles request, Need need, std::stop_token stop);

}  // namespace dlvr
