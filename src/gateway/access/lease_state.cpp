#include "gateway/access/lease_state.h"

namespace dlvr {

constexpr Duration kLongestCatchUp = std::chrono::seconds(5);  // By then the catalog must be out of reach.

bool LeaseState::is_valid(const Inputs& in) const {
  return in.now < (in.is_on_record ? renewed_at(in) : in.last_read_on_record) + kTerm;
}

bool LeaseState::is_catching_up(const Inputs& in) const {
  return in.catalog_read + kTerm < resumed_at_ && in.now < resumed_at_ + kLongestCatchUp;
}

// Not sooner, since each question costs a slow holder milliseconds.
bool LeaseState::must_ask_witnesses(const Inputs& in) const {
  return in.is_on_record && in.now > renewed_at(in) + kTerm / 3;
}

void LeaseState::note_answer(Round& round, HolderId holder, double complete_for_s, const Inputs& in) {
  if (complete_for_s > to_seconds(in.now - renewed_at(in))) round.vouching.insert(holder);
  const auto has_half = [&](const Witnesses& list) { return is_half_of(list, round.vouching); };
  if (is_over(round) || !std::ranges::all_of(round.lists, has_half)) return;
  if (!is_valid(in)) resumed_at_ = in.now;
  vouched_at_ = round.began;
}

}  // namespace dlvr
