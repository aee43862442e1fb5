#include "gateway/recovery/verdict.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <set>

#include "image/score/timestep.h"

namespace dlvr {
namespace {

using enum HolderStanding::Listing;
using enum HolderStanding::Presence;
using enum HolderStanding::WriteOff;

bool has_answered(const HolderStanding& holder) { return holder.listing >= put_off; }
bool is_silent(const HolderStanding& holder) { return !has_answered(holder); }
bool is_needed(const HolderStanding& holder) { return holder.listing != listed && holder.write_off == kept; }
bool is_unheard(const HolderStanding& holder) { return is_silent(holder) && holder.write_off == kept; }
bool is_given_up(const HolderStanding& holder) { return holder.listing != listed && holder.write_off != kept; }

bool shows_too_little(const HolderStanding& holder) { return is_silent(holder) || holder.has_gaps; }
bool may_have_lost_copies(const HolderStanding& holder) { return is_given_up(holder) || holder.has_gaps; }
bool may_yet_tell(const HolderStanding& holder) { return is_silent(holder) && holder.write_off < revoked; }
bool is_away_unheard(const HolderStanding& holder) { return may_yet_tell(holder) && holder.presence != up; }
bool may_hide_a_loss(const HolderStanding& holder) { return may_yet_tell(holder) || holder.has_gaps; }

bool counts_against_majority(const HolderStanding& holder) {
  return may_yet_tell(holder) && holder.presence != long_gone;
}

bool has_heard_half(std::span<const HolderStanding> holders) {
  return !holders.empty() &&
         std::ranges::count_if(holders, std::not_fn(shows_too_little)) >= std::ranges::count_if(holders, may_yet_tell);
}

bool could_have_all_copies(std::span<const HolderStanding> holders, bool (*is_one)(const HolderStanding&),
                           std::set<int> groups = {}) {
  for (const HolderStanding& holder : holders) {
    if (is_one(holder)) groups.insert(holder.group);
  }
  return groups.size() >= kCopies;
}

}  // namespace

RecoveryVerdict judge_recovery(std::span<const HolderStanding> holders, Setback setback,
                               const std::set<int>& short_groups) {
  RecoveryVerdict verdict{setback};
  const bool risks_blocks = could_have_all_copies(holders, may_have_lost_copies, short_groups);
  bool has_doubt = false;
  for (const HolderStanding& holder : holders) {
    if (holder.presence == up && is_silent(holder)) verdict.to_list.push_back(holder.name);
    if (holder.presence != up && is_needed(holder)) verdict.awaited.push_back(holder.name);
    if (risks_blocks && is_given_up(holder) && holder.write_off != loss_accepted)
      verdict.need_accepting.push_back(holder.name);
    if (holder.listing == unreadable && is_needed(holder)) verdict.cannot_read.push_back(holder.name);
    has_doubt |= holder.listing != unlisted && is_needed(holder);
  }
  const auto answered = std::ranges::count_if(holders, std::not_fn(shows_too_little));
  const auto against = std::ranges::count_if(holders, counts_against_majority);
  const bool has_majority = answered > against;
  const bool would_show_any_block = answered > 0 && !could_have_all_copies(holders, shows_too_little);
  const bool shows_no_loss = (answered > 0 && !could_have_all_copies(holders, shows_too_little, short_groups)) ||
                             (has_majority && !could_have_all_copies(holders, may_hide_a_loss, short_groups));
  const bool has_all = !holders.empty() && std::ranges::none_of(holders, is_needed) && verdict.need_accepting.empty();
  verdict.is_over = has_all || (setback == Setback::none && !has_doubt && shows_no_loss);
  const bool has_heard_enough = has_majority || (!holders.empty() && std::ranges::none_of(holders, may_yet_tell));
  // Every holder that is up is told of a new dataset. A deletion needs only most of them, in whatever groups.
  verdict.knows_names = has_heard_enough || would_show_any_block;
  const bool awaits_nobody = would_show_any_block && verdict.awaited.empty() && verdict.to_list.empty();
  verdict.knows_leavers = !could_have_all_copies(holders, may_yet_tell);
  verdict.reaches_stayers = !could_have_all_copies(holders, is_away_unheard);
  // It must meet each of the quorums in access/keepers.h. An old catalog's absences tell nothing of later ones.
  std::vector<HolderStanding> steady;
  std::ranges::remove_copy_if(holders, std::back_inserter(steady), &HolderStanding::is_part_time);
  verdict.knows_deletions =
      awaits_nobody || (has_heard_half(holders) && (steady.empty() ? verdict.knows_leavers : has_heard_half(steady)));
  if (setback < Setback::unheard) return verdict;
  const bool has_heard_all = setback == Setback::unheard && std::ranges::none_of(holders, is_unheard);
  verdict.knows_names = verdict.knows_deletions = has_heard_all;
  verdict.is_over &= has_heard_all;
  if (!has_heard_all && (setback == Setback::unlisted || !verdict.awaited.empty())) verdict.to_list.clear();
  return verdict;
}

std::string RecoveryVerdict::remark() const {
  if (setback == Setback::unlisted) {
    return "it was lost, and needs the list of the site's holders: run `dlvr recover --hosts hosts.txt`, or "
           "`dlvr recover --dir FOLDER` for a cluster on one machine";
  }
  if (!awaited.empty() && !is_over) {
    return fmt::format(
        "{}waiting for holders that are down. Start them, or go on without their copies: `dlvr recover --write-off {}`",
        to_list.empty() ? "" : "listing the holders' disks, and ", fmt::join(awaited, ","));
  }
  if (!to_list.empty() || is_over) return "listing the holders' disks";
  if (!cannot_read.empty()) {
    return fmt::format(
        "holders cannot read all that they have saved. Mend their disks and restart them, or go on without that: "
        "`dlvr recover --write-off {}`",
        fmt::join(cannot_read, ","));
  }
  if (!need_accepting.empty()) {
    return fmt::format(
        "the holders that are written off or revoked ({}) may have the last copies of some blocks. Start them if you "
        "can. Otherwise run {}`dlvr recover --went-back`, which seals every dataset",
        fmt::join(need_accepting, ", "),
        setback == Setback::none ? "`dlvr recover --power-cut` if no old image of the catalog was used, or else " : "");
  }
  return knows_names ? "holders have rival contents or times for some blocks. Run `dlvr recover`, which names them"
                     : "waiting for a holder to join";
}

}  // namespace dlvr
