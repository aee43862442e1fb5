// How a dataset grows, and when two descriptions are of the same dataset.
#pragma once

#include "common/protocol/dataset.h"
#include "common/protocol/json.h"

namespace dlvr {

// A request for timesteps at a dataset's end. They are known by their times, or else by their numbers, so that
// repeating it adds nothing.
class AppendRequest {
 public:
  AppendRequest() = default;
  // Throws a bad_input Fault that names the field.
  explicit AppendRequest(Json request);

  // Adds those that the dataset lacks, and gives the number of the first of all. Throws a conflict that names the
  // field.
  uint32_t add_to(Dataset& dataset) const;

 private:
  uint32_t add_times_to(std::vector<double>& times) const;

  std::vector<double> times_;
  uint32_t first_ = 0, count_ = 0;  // Without times.
  Json stated_;                     // Of the description.
};

// Throws a conflict that names the field, unless `wanted` describes the dataset as it is, or as it was before some of
// its last `appended` timesteps.
void require_same_description(Dataset dataset, uint32_t appended, const Dataset& wanted);

// For a `wanted` that agrees with the dataset. Its first timesteps may have had no gaps, and needed no fill value.
void record_new_fills(Dataset& dataset, const Dataset& wanted);

}  // namespace dlvr
