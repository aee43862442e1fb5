#pragma once

#include <string>

#include "common/base/time.h"
#include "tools/ingest/coarse_copies.h"
#include "tools/ingest/uploader.h"

namespace dlvr {

// Shows an upload on standard error: one line that is redrawn on a terminal, and a line now and then in a log.
class ProgressLine {
 public:
  explicit ProgressLine(const Geometry& geometry = {{1, 1, 1}});

  void show(const UploadProgress& progress);
  void show(const CoarseCopies& copies);
  // Ends a timestep.
  void finish(const UploadProgress& progress);
  // A line that stays.
  void say(const std::string& text) const;
  // For other long work.
  void show_if_due(const std::string& text);
  void erase() const;

 private:
  double block_bytes_;  // The mean.
  bool terminal_;
  Time started_, shown_;
};

}  // namespace dlvr
