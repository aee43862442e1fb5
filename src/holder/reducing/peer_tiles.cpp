#include "holder/reducing/peer_tiles.h"

#include "common/net/stoppable_calls.h"
#include "common/protocol/convert.h"
#include "holder/lending/own_tiles.h"

namespace dlvr {
namespace {

constexpr size_t kStepBytes = 2 << 20;
constexpr Duration kPatience = std::chrono::seconds(10);

TileSet read_chosen(Store& store, const Pace& pace, const BrickKey& brick, const ChooseTiles& choose) {
  const BlockKey key{brick.of, brick.corner, brick.fingerprint};
  TileSet tiles = store.open_tiles(key, brick.level);
  store.read_tiles(key, brick.level, tiles.lacking(choose(tiles.index())), tiles);
  pace();
  return tiles;
}

}  // namespace

TileServer::TileServer(Node& node, Store& store, const StorageService& storage, Pace pace)
    : storage_(storage), find_(own_tiles(store, std::bind_front(read_chosen, std::ref(store), std::move(pace)))) {
  node.router().serve<wire::ReadTiles, wire::Loan>(Role::holder, std::bind_front(&TileServer::serve, this), Lane::bulk);
}

Async<Parcel<wire::Loan>> TileServer::serve(Incoming<wire::ReadTiles> call) {
  const wire::ReadTiles& request = call.message;
  co_await storage_.require_reader(call.from, request.grant(), request.of());
  require_wire(request.tiles().wanted_size() == 1, "list of blocks");
  wire::LoanTerms terms;
  *terms.mutable_of() = request.of();
  *terms.mutable_geometry() = request.geometry();
  terms.add_blocks(request.tiles().wanted(0).block());
  if (!reader_) reader_.emplace(1);
  const auto work = [&] {
    require_not_stopped(call.stop);
    return lend(terms, request.tiles(), find_);
  };
  co_return co_await run_on(*reader_, work);
}

Async<Need> read_tiles_from(ConnectionPtr peer, wire::ReadTiles request, Need need, std::stop_token stop) {
  const Geometry geometry = from_wire(request.geometry());
  for (int indices = 0; !need.is_met();) {
    *request.mutable_tiles() = ask_for({&need, 1}, kStepBytes);
    const auto loan = co_await peer->transfer<wire::Loan>(request, kPatience, Attachment(), stop);
    if (!take_loan(geometry, loan, {&need, 1}))
      throw Fault(FaultKind::not_found, "absent", "the holder has no such copy");
    indices += !loan.message.lent(0).checksums().empty();
    require_wire(indices <= 1, "loan");  // Each begins the block anew.
  }
  co_return need;
}

}  // namespace dlvr
