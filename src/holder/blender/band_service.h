#pragma once

#include <boost/asio/thread_pool.hpp>

#include <map>
#include <set>

#include "common/node/node.h"
#include "image/bands/screen_band.h"

namespace dlvr {

// A holder as the owner of bands of gateways' frames: it keeps their parts, and blends them when they are sealed.
class BandService {
 public:
  // Runs the jobs of one blending on the calling thread, ahead of the holder's drawing.
  using Runner = ParallelFor;

  BandService(Node& node, Runner runner);

  // Acknowledges it to the band's gateway. A part of a band that is not open is dropped.
  void add(uint64_t key, PartId id, Attachment packed);

 private:
  struct Band {
    ScreenBand parts;
    ConnectionPtr gateway;
    double expected_bytes = 0;
    Time expires;
    wire::BandReceipts receipts;  // Not yet sent.
    std::shared_ptr<std::atomic<bool>> closed = std::make_shared<std::atomic<bool>>();
  };

  void close_if(const std::function<bool(uint64_t key, const Band&)>& is_over);
  Async<Parcel<wire::BlendedBand>> blend(wire::Seal list);
  Async<> send_receipts();
  Async<> keep_reporting();

  Node& node_;
  const Runner runner_;
  std::map<uint64_t, Band> bands_;
  std::set<ConnectionPtr> gateways_, peers_;
  bool receipts_due_ = false;
  Counter& blended_;
  std::optional<asio::thread_pool> thread_;  // Most holders never blend.
};

}  // namespace dlvr
