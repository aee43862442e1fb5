// How the public API asks for frames. Everything here runs on the gateway's event loop.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "common/base/time.h"
#include "common/protocol/frame.h"
#include "gateway/delivery/client_link.h"
#include "image/score/timestep.h"

namespace dlvr {

// Where one client's answers go. Each request gets exactly one ending: a final frame, a refusal or `superseded`.
class FrameSink : public ClientLink {
 public:
  virtual void frame(std::optional<int64_t> seq, bool final, std::string png) = 0;
  // A 503: no time even for level 3. It suggests 0 if no limit is longer.
  virtual void refused(std::optional<int64_t> seq, int retry_limit_ms) = 0;
  // A 503 too: blocks are not where this gateway remembers them, and it cannot ask the catalog.
  virtual void refused_from_memory(std::optional<int64_t> seq) { refused(seq, 0); }
  // Comes just before a refusal, if it is because holders cannot draw the view in this time.
  virtual void note_too_slow_for(Duration /*time*/) {}
  virtual void superseded(int64_t seq) = 0;
};

// One WebSocket, or one POST. Destroying it cancels its work, and its sink is never called again.
class FrameStream {
 public:
  virtual ~FrameStream() = default;

  // `seq` rises, and is absent for a POST, which gets only a final frame.
  virtual void request(FrameRequest request, ReadyTimestep timestep, std::optional<int64_t> seq, Time arrived) = 0;
};

class FrameSource {
 public:
  virtual ~FrameSource() = default;

  // Streams with the same `user` split one share. An empty user has a share for each stream.
  virtual std::unique_ptr<FrameStream> open(const std::string& user, FrameSink& sink) = 0;

  // What the gateway can take in, as measured.
  virtual double link_bytes_per_s() const = 0;
  // Whether frames fill it just now, either way.
  virtual bool is_link_busy() const = 0;
};

}  // namespace dlvr
