// Draws histories of a small cluster, and takes each decision with the recovery's own functions. What surrounds those,
// the messages and the transactions, is modelled: each step happens at once, and no gateway remembers anything.
// journal/generations.md says which histories are left out.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <spdlog/spdlog.h>

#include <random>

#include "catalog/records/deletions.h"
#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "gateway/access/keepers.h"
#include "gateway/access/revoking.h"
#include "gateway/cluster/newcomers.h"
#include "gateway/recovery/found_blocks.h"
#include "gateway/recovery/recover_deletions.h"
#include "gateway/recovery/verdict.h"

namespace dlvr {
namespace {

using testing::HasSubstr;

constexpr int kSteps = 40, kSeeds = 30000, kMostHolders = 10, kBlocks = 3;

enum class OldRule {
  none,
  none_and_no_excuse,
  recovered_deletion_destroys,
  write_off_lasts_for_ever,
  emptied_holder_is_a_witness,
  emptied_holder_is_whole_at_once,
  newcomer_takes_uploads,
  forgotten_drain_shuts_out,
  recovery_reopens,
};

using Block = std::pair<DatasetId, BlockId>;
using Ids = std::set<HolderId>;

struct Note {
  void mark(uint64_t id) {
    if (!deletion || !overruled.contains(id)) deletion = id;
  }

  std::optional<uint64_t> epoch;  // Of the dataset, if it is described.
  std::optional<uint64_t> deletion;
  std::set<uint64_t> overruled;
  uint64_t generation = 0;
};

struct ModelHolder {
  bool is_up = true, has_gaps = true, is_refilling = true;
  std::map<DatasetId, Note> notes;
  std::set<std::pair<Block, Fingerprint>> copies;  // A content's fingerprint is the step that uploaded it.
  Ids known, leavers;
  std::set<int> lost_tokens;
};

struct ModelCatalog {
  Directory directory;  // For its generation, write-offs, deletions and leavers, and whether it is recovering.
  std::map<DatasetId, DatasetEntry> datasets;
  std::map<Block, Fingerprint> blocks;
  std::map<Block, Ids> homes;
  Ids members, newcomers, leavers, listed, with_gaps, refilling;
  std::map<int, Revision> tokens;
  std::set<int> lost_tokens;
};

int group_of(HolderId holder) { return holder % kCopies; }

size_t groups_of(const Ids& holders) {
  std::set<int> groups;
  for (const HolderId holder : holders) groups.insert(group_of(holder));
  return groups.size();
}

class History {
 public:
  History(int seed, OldRule rule) : random_(seed), rule_(rule) {}

  // Gives the first promise that it breaks, or nothing.
  std::string run() {
    holders_.resize(kCopies + draw(5));
    commit(plan_check);
    step_ = 1;
    settle();
    create();
    back_up();
    const std::vector mixture = draw_mixture();
    for (step_ = 2; step_ <= kSteps && broken_.empty(); ++step_) {
      if (draw(4) > 0) list_site();
      settle();
      check_denials();
      (this->*one_of(mixture))();
    }
    settle();
    start_all();
    settle();
    list_site();
    settle();
    check_the_end();
    return broken_;
  }

 private:
  size_t draw(size_t count) { return random_() % count; }
  template <class Items>
  std::ranges::range_reference_t<Items> one_of(Items& items) {
    return *std::next(items.begin(), static_cast<int>(draw(items.size())));
  }

  void require(bool holds, const char* promise) {
    if (!holds && broken_.empty()) broken_ = std::string(promise) + " at step " + std::to_string(step_);
  }

  void commit(const std::function<void(Txn&)>& plan) {
    Txn txn;
    plan(txn);
    ++revision_;
    for (const auto& put : txn.puts) directory_.apply({.key = put.key, .value = put.value, .revision = revision_});
    for (const auto& range : txn.deletes) directory_.apply({.key = range.key, .revision = revision_, .deleted = true});
    catalog_.listed = catalog_.with_gaps = catalog_.refilling = {};
  }

  // About no dataset, if it is null.
  void show_sign(const DatasetEntry* dataset) {
    directory_.datasets.clear();
    for (const auto& [id, entry] : catalog_.datasets)
      directory_.datasets[std::to_string(id)] = std::make_shared<DatasetEntry>(entry);
    Txn txn;
    dataset ? plan_sign(directory_, *dataset, txn) : plan_sign(directory_, txn);
    if (!txn.puts.empty()) commit([&](Txn& made) { made = txn; });
  }

  Ids members(const std::function<bool(HolderId)>& is_wanted) const {
    Ids found;
    for (const HolderId id : catalog_.members) {
      if (!catalog_.leavers.contains(id) && is_wanted(id)) found.insert(id);
    }
    return found;
  }
  Ids up() const {
    return members([this](HolderId id) { return holders_[id].is_up; });
  }
  bool is_shut_out(HolderId id) const {
    const auto record = directory_.holders.find(std::to_string(id));
    return record != directory_.holders.end() && record->second.revoked();
  }
  // With the leavers that are being drained again.
  Ids reachable() const {
    Ids found;
    for (const HolderId id : catalog_.members) {
      if (holders_[id].is_up && !is_shut_out(id)) found.insert(id);
    }
    return found;
  }
  bool is_given_up(HolderId id) const {
    return rule_ == OldRule::write_off_lasts_for_ever ? was_written_off(directory_, id)
                                                      : is_written_off(directory_, id);
  }

  bool are_enough_up(size_t least_groups = 1) const {
    std::vector<Keeper> keepers;
    for (const HolderId id : members([](HolderId) { return true; }))
      keepers.push_back({group_of(id), Keeper::steady, holders_[id].is_up});
    return is_kept_by_enough(keepers, least_groups);
  }

  RecoveryVerdict verdict() const {
    std::vector<HolderStanding> standings;
    std::set<int> short_groups;
    for (const HolderId id : members([](HolderId) { return true; })) {
      HolderStanding& standing = standings.emplace_back(HolderStanding{std::to_string(id), group_of(id)});
      if (catalog_.listed.contains(id)) standing.listing = HolderStanding::listed;
      if (!holders_[id].is_up) standing.presence = HolderStanding::absent;
      if (is_given_up(id)) {
        const bool accepts = directory_.holder_list || directory_.write_offs.holders().at(id).loss_accepted();
        standing.write_off = accepts ? HolderStanding::loss_accepted : HolderStanding::written_off;
      }
      if (rule_ == OldRule::emptied_holder_is_a_witness) continue;
      standing.has_gaps = catalog_.with_gaps.contains(id);
      if (catalog_.refilling.contains(id) && rule_ != OldRule::emptied_holder_is_whole_at_once)
        short_groups.insert(group_of(id));
    }
    Setback setback = directory_.is_lost ? Setback::loss : Setback::none;
    if (awaits_holders(directory_)) setback = directory_.holder_list->empty() ? Setback::unlisted : Setback::unheard;
    return judge_recovery(standings, setback, short_groups);
  }

  // What users and operators do, and what happens to them.

  // Each history has its own mixture, since a rare kind of step would otherwise undo what the others have set up.
  std::vector<void (History::*)()> draw_mixture() {
    std::vector steps = {&History::create, &History::upload, &History::upload, &History::switch_some,
                         &History::go_back};
    for (const auto step :
         {&History::remove, &History::edit_token, &History::start_all, &History::wipe, &History::repair,
          &History::add_holders, &History::drain, &History::back_up, &History::cut_power, &History::write_off})
      steps.insert(steps.end(), draw(3), step);
    return steps;
  }

  void create() {
    if (catalog_.datasets.size() > 1 || (directory_.recovering && !verdict().knows_names)) return;
    DatasetEntry& dataset = catalog_.datasets[step_];
    dataset.id = step_;
    dataset.created = ++revision_;
    dataset.epoch = directory_.epoch;
  }

  void upload() {
    if (catalog_.datasets.empty()) return;
    auto& [id, dataset] = one_of(catalog_.datasets);
    const Block block(id, draw(kBlocks));
    if (catalog_.blocks.contains(block) || is_closed(directory_, dataset)) return;
    if (is_sealed(directory_, dataset) && rule_ != OldRule::recovery_reopens) return;
    if (directory_.recovering && !directory_.is_lost) return;  // Left out: see the journal.
    if (directory_.recovering && !verdict().knows_leavers) return;
    const std::vector<HolderId> homes = choose_homes();
    if (homes.size() < kCopies) return;
    spread();
    for (const HolderId home : homes) give(home, {block, step_});
    catalog_.blocks[block] = step_;
    require(!confirmed_.contains(block), "a saved block was replaced");
    catalog_.homes[block] = {homes.begin(), homes.end()};
    confirmed_[block] = step_;
    first_homes_[block] = homes;
  }

  void give(HolderId holder, const std::pair<Block, Fingerprint>& copy) {
    holders_[holder].copies.insert(copy);
    holders_[holder].notes[copy.first.first].generation = generation_to_note(directory_);
  }

  std::vector<HolderId> choose_homes() {
    std::map<int, std::vector<HolderId>> by_group;
    for (const HolderId id : up()) {
      if (!catalog_.newcomers.contains(id)) by_group[group_of(id)].push_back(id);
    }
    std::vector<HolderId> homes;
    homes.reserve(by_group.size());
    for (auto& [group, holders] : by_group) homes.push_back(one_of(holders));
    return homes;
  }

  void remove() {
    if (catalog_.datasets.empty() || (directory_.is_lost && !verdict().knows_deletions)) return;
    const DatasetId id = one_of(catalog_.datasets).first;
    if (directory_.recovering && !verdict().reaches_stayers && !directory_.hidden.contains(id)) return;
    if (directory_.hidden.contains(id) && draw(2) == 0) return keep(id);
    std::set<uint64_t> seen;
    for (const HolderId holder : up()) seen.insert(holders_[holder].notes[id].generation);
    directory_.deleted[id] = final_deletion(directory_, id, step_, seen);
    directory_.hidden.erase(id);
    catalog_.datasets.erase(id);
    std::erase_if(catalog_.blocks, [id](const auto& entry) { return entry.first.first == id; });
    std::erase_if(confirmed_, [id](const auto& entry) { return entry.first.first == id; });
    if (are_enough_up(kCopies)) deleted_.insert(id);
    spread();
  }

  void keep(DatasetId id) {
    directory_.kept[id].insert(directory_.hidden.at(id).id());
    directory_.hidden.erase(id);
    deleted_.erase(id);
  }

  void edit_token() {
    if (catalog_.tokens.empty()) {
      catalog_.tokens[static_cast<int>(step_)] = ++revision_;
      return;
    }
    const int token = catalog_.tokens.extract(catalog_.tokens.begin()).key();
    catalog_.lost_tokens.insert(token);
    if (are_enough_up()) revoked_tokens_.insert(token);
  }

  void switch_some() {
    const size_t way = draw(3), triple = draw(holders_.size() / kCopies);
    for (size_t id = 0; id < holders_.size(); ++id) {
      bool& is_up = holders_[id].is_up;
      is_up = std::array{!is_up, id / kCopies == triple, draw(3) > 0}[way];
    }
  }

  void start_all() {
    for (ModelHolder& holder : holders_) holder.is_up = true;
  }

  // Never a block's or a note's last copy.
  void wipe() {
    const auto is_refilling = [](const ModelHolder& holder) { return holder.is_refilling; };
    if (directory_.recovering || !directory_.write_offs.holders().empty()) return;
    if (std::ranges::any_of(holders_, is_refilling)) return;
    one_of(holders_) = {};
    if (draw(2) == 0) go_back();
  }

  void repair() {
    const std::vector<HolderId> homes = choose_homes();
    if (directory_.recovering || homes.size() < kCopies || !copy_all_to(homes)) return;
    for (const HolderId id : up()) holders_[id].is_refilling = false;
  }

  bool copy_all_to(const std::vector<HolderId>& homes) {
    const Ids sources = reachable();
    return std::ranges::all_of(catalog_.blocks, [&](const auto& entry) {
      const std::pair copy(entry.first, entry.second);
      if (std::ranges::none_of(sources, [&](HolderId id) { return holders_[id].copies.contains(copy); })) return false;
      for (const HolderId home : homes) give(home, copy);
      catalog_.homes[entry.first] = {homes.begin(), homes.end()};
      return true;
    });
  }

  void add_holders() {
    if (holders_.size() + kCopies <= kMostHolders) holders_.insert(holders_.end(), kCopies, {.is_up = false});
  }

  // All those that are down.
  void drain() {
    Ids staying = up();
    std::erase_if(staying, [this](HolderId id) { return catalog_.newcomers.contains(id); });
    if (directory_.recovering || groups_of(staying) < kCopies || !directory_.write_offs.holders().empty()) return;
    if (!copy_all_to({staying.begin(), staying.end()})) return;
    for (const HolderId leaver : members([this](HolderId id) { return !holders_[id].is_up; })) {
      catalog_.leavers.insert(leaver);
      shut_out(leaver);
    }
  }

  void shut_out(HolderId leaver) { directory_.holders[std::to_string(leaver)].set_revoked(true); }

  void back_up() { backups_.push_back(catalog_); }

  // By a restore, or to old images.
  void go_back() {
    if (backups_.empty()) return;
    catalog_ = one_of(backups_);
    has_images_ = draw(2) == 0;
    commit(has_images_ ? plan_check : plan_restore);
    switch_some();
  }

  void list_site() {
    if (!awaits_holders(directory_)) return;
    directory_.holder_list = {"given"};
    for (size_t id = 0; id < holders_.size(); ++id) catalog_.members.insert(id);  // Drained ones too.
  }

  void cut_power() { commit(plan_check); }

  // The operator never says `--power-cut` of old images.
  void write_off() {
    const Ids down = members([this](HolderId member) { return !holders_[member].is_up; });
    if (down.empty() || (groups_of(down) >= kCopies && !may_write_off_three_groups_)) return;
    const bool insists = may_write_off_three_groups_ && draw(2) == 0;
    if (!directory_.holder_list && (directory_.is_lost || (insists && has_images_))) commit(plan_loss);
    has_written_off_ |= directory_.holder_list.has_value();
    for (const HolderId id : down) {
      record::WriteOffs::WriteOff& write_off = (*directory_.write_offs.mutable_holders())[id];
      write_off.set_generation(directory_.generation);
      write_off.set_loss_accepted(insists);
    }
  }

  // What the cluster does by itself.

  void settle() {
    for (size_t id = 0; id < holders_.size(); ++id) {
      if (holders_[id].is_up && catalog_.members.insert(id).second && step_ > 1) catalog_.newcomers.insert(id);
    }
    for (const HolderId id : up())
      std::ranges::for_each(holders_[id].leavers, [this](auto one) { recover_drain(one); });
    if (recover_holders()) show_sign(nullptr);
    if (recover_tokens() > 0) commit(plan_loss);
    for (const HolderId id : up())
      holders_[id].lost_tokens.insert(catalog_.lost_tokens.begin(), catalog_.lost_tokens.end());
    if (!hears_enough_for_names()) return;
    recover_datasets();
    recover_blocks();
    for (const HolderId id : up()) {
      directory_.write_offs.mutable_holders()->erase(id);
      catalog_.listed.insert(id);
      if (holders_[id].has_gaps) catalog_.with_gaps.insert(id);
      if (holders_[id].is_refilling) catalog_.refilling.insert(id);
    }
    if (directory_.recovering && verdict().is_over) {
      for (auto& [id, write_off] : *directory_.write_offs.mutable_holders()) {
        if (!directory_.holder_list) break;
        write_off.set_after_loss(true);
        write_off.set_loss_accepted(true);
      }
      commit([](Txn& txn) {
        txn.deletes = {{keys::kRecovering}, {keys::kLost}, {keys::kNamesInDoubt}, {keys::kHolderList}};
      });
    }
    spread();
    drain_again();
    // A write-off that took nothing excuses nothing later.
    if (!directory_.recovering && directory_.write_offs.holders().empty() && has_all_blocks()) has_written_off_ = false;
  }

  void recover_drain(HolderId leaver) {
    if (!catalog_.leavers.insert(leaver).second) return;
    Txn txn;
    revoke_holder_again(directory_, std::to_string(leaver), rule_ != OldRule::forgotten_drain_shuts_out, txn);
    for (const auto& put : txn.puts) directory_.apply({.key = put.key, .value = put.value, .revision = revision_});
  }

  void drain_again() {
    const std::vector<HolderId> heirs = catalog_.leavers.empty() ? std::vector<HolderId>() : choose_homes();
    for (const HolderId leaver : catalog_.leavers) {
      if (directory_.recovering || is_shut_out(leaver) || !holders_[leaver].is_up || heirs.size() < kCopies) continue;
      copy_all_to(heirs);
      const auto is_on_record = [&](const auto& entry) { return catalog_.homes.at(entry.first).contains(leaver); };
      if (std::ranges::none_of(catalog_.blocks, is_on_record)) shut_out(leaver);
    }
  }

  // Unless the recovery awaits the operator's list, or holders on it.
  bool hears_enough_for_names() {
    const auto has_notes = [this](HolderId id) { return !holders_[id].notes.empty(); };
    if (catalog_.datasets.empty() && std::ranges::any_of(up(), has_notes) && directory_.epoch == 0 &&
        directory_.deleted.empty())
      commit(plan_loss);
    if (!awaits_holders(directory_)) return true;
    const Ids listed = std::exchange(catalog_.listed, up());
    directory_.has_names_in_doubt = !verdict().knows_deletions;
    catalog_.listed = listed;
    return !directory_.has_names_in_doubt;
  }

  bool recover_holders() {
    bool has_found = false;
    for (const HolderId id : up()) {
      for (const HolderId other : holders_[id].known)
        has_found |= catalog_.members.insert(other).second && !catalog_.leavers.contains(other);
    }
    return has_found;
  }

  int recover_tokens() {
    int found = 0;
    for (const HolderId id : up()) {
      for (const int token : holders_[id].lost_tokens) found += is_in_force(token);
    }
    return found;
  }

  bool is_in_force(int token) const {
    return catalog_.tokens.contains(token) && catalog_.tokens.at(token) > directory_.tokens_void_revision;
  }

  void recover_datasets() {
    std::map<DatasetId, HolderSurvey::OfDataset> survey;
    std::map<DatasetId, uint64_t> epochs;
    for (const HolderId holder : reachable()) {
      for (const auto& [id, note] : holders_[holder].notes) {
        HolderSurvey::OfDataset& found = survey[id];
        if (note.epoch) found.described[{}].push_back(holder);
        if (note.epoch) epochs[id] = *note.epoch;
        if (note.deletion) found.deleted[holder] = *note.deletion;
        found.generations.insert(note.generation);
        found.overruled.insert(note.overruled.begin(), note.overruled.end());
      }
      for (const auto& [block, content] : holders_[holder].copies) survey[block.first].timesteps[0].push_back(holder);
    }
    for (const auto& [id, found] : survey) {
      for (const auto& [holder, deletion] : found.deleted) {
        if (is_forgotten(directory_, deletion_of(id, deletion))) recover_deletion(deletion_of(id, deletion));
      }
      if (catalog_.datasets.contains(id) || found.described.empty() || stays_deleted(directory_, id, found)) continue;
      const DatasetEntry dataset{.id = id, .epoch = epochs[id]};
      if (auto deleted = directory_.deleted.extract(id)) {
        directory_.hidden.insert(std::move(deleted));
        directory_.sealed.insert(id);
      } else {
        show_sign(&dataset);
      }
      catalog_.datasets[id] = dataset;
    }
  }

  void recover_deletion(record::Deletion deletion) {
    const DatasetId id = deletion.dataset();
    if (rule_ == OldRule::recovered_deletion_destroys) {
      deletion = final_deletion(directory_, id, deletion.id(), {});
      catalog_.datasets.erase(id);
    }
    if (catalog_.datasets.contains(id)) show_sign(&catalog_.datasets.at(id));
    (catalog_.datasets.contains(id) ? directory_.hidden : directory_.deleted)[id] = deletion;
  }

  void recover_blocks() {
    std::map<DatasetId, std::vector<FoundCopy>> copies;
    for (const HolderId id : reachable()) {
      for (const auto& [block, content] : holders_[id].copies) {
        if (catalog_.datasets.contains(block.first) && !catalog_.blocks.contains(block))
          copies[block.first].push_back({block.second, content, id, true});
      }
    }
    for (const auto& [id, of_dataset] : copies) {
      show_sign(&catalog_.datasets.at(id));
      const BlockTable unsaved({id, 0}, Geometry{.shape = {16 * kBlocks, 16, 16}, .block = 16}, 1);
      for (const FoundBlock& block : choose_blocks(unsaved, of_dataset, {}).clear) {
        catalog_.blocks[{id, block.block}] = block.fingerprint;
        catalog_.homes[{id, block.block}] = {block.holders.begin(), block.holders.end()};
      }
    }
  }

  void spread() {
    for (const HolderId id : up()) tell(id);
    std::vector<OlderHolder> older;
    Ids aware;
    for (const HolderId id : members([this](HolderId member) { return !catalog_.newcomers.contains(member); })) {
      if (is_given_up(id) && directory_.write_offs.holders().at(id).loss_accepted()) continue;
      older.push_back({group_of(id), holders_[id].is_up});
      if (holders_[id].is_up) aware.insert(id);
    }
    if (rule_ == OldRule::newcomer_takes_uploads) catalog_.newcomers.clear();
    if (catalog_.newcomers.empty() || !is_newcomer_known(older)) return;
    if (groups_of(aware) < kCopies) barely_known_.insert(catalog_.newcomers.begin(), catalog_.newcomers.end());
    if (!overlooks_barely_known()) catalog_.newcomers.clear();  // Left out: see the journal.
  }

  bool overlooks_barely_known() const { return !std::ranges::includes(catalog_.members, barely_known_); }

  bool is_overlooked(const Block& block) const {
    const auto is_forgotten = [this](HolderId id) {
      return barely_known_.contains(id) && !catalog_.members.contains(id);
    };
    return rule_ != OldRule::none_and_no_excuse && has_images_ &&
           std::ranges::any_of(first_homes_.at(block), is_forgotten);
  }

  void tell(HolderId id) {
    ModelHolder& holder = holders_[id];
    holder.known.insert(catalog_.members.begin(), catalog_.members.end());
    holder.leavers.insert(catalog_.leavers.begin(), catalog_.leavers.end());
    for (const auto& [dataset, entry] : catalog_.datasets) {
      Note& note = holder.notes[dataset];
      note.epoch = entry.epoch;
      if (note.deletion && directory_.has_overruled(deletion_of(dataset, *note.deletion))) note.deletion.reset();
      if (directory_.hidden.contains(dataset)) note.mark(directory_.hidden.at(dataset).id());
      if (directory_.kept.contains(dataset))
        note.overruled.insert(directory_.kept.at(dataset).begin(), directory_.kept.at(dataset).end());
    }
    for (const auto& [dataset, deletion] : directory_.deleted) {
      Note& note = holder.notes[dataset];
      note.mark(deletion.id());
      if (!is_deleted_for_good(directory_, dataset) || note.overruled.contains(deletion.id())) continue;
      if (rule_ != OldRule::recovered_deletion_destroys && may_predate(directory_, deletion, note.generation)) continue;
      note.epoch.reset();
      std::erase_if(holder.copies, [&](const auto& copy) {
        const bool is_dropped = copy.first.first == dataset;
        require(!is_dropped || copy.second < deletion.id(), "a deletion destroyed a later upload");
        return is_dropped;
      });
    }
    if (directory_.recovering) return;
    holder.has_gaps = false;
    if (step_ == 1) holder.is_refilling = false;
  }

  bool has_all_blocks() const {
    return std::ranges::all_of(confirmed_, [this](const auto& entry) {
      return catalog_.blocks.contains(entry.first) && catalog_.blocks.at(entry.first) == entry.second;
    });
  }

  void check_denials() {
    for (const auto& [block, content] : confirmed_) {
      const bool is_denied = !directory_.recovering && !catalog_.blocks.contains(block);
      require(has_written_off_ || !is_denied || is_overlooked(block), "a saved block was denied");
    }
  }

  void check_the_end() {
    require(!directory_.recovering, "the recovery did not end with every holder up");
    require(has_all_blocks(), "a saved block did not come back");
    for (const auto& [block, content] : confirmed_) {
      const auto has_it = [&, copy = std::pair(block, content)](HolderId id) {
        return holders_[id].copies.contains(copy);
      };
      require(std::ranges::any_of(reachable(), has_it), "a saved block was shut out with its holders");
    }
    for (const DatasetId id : deleted_)
      require(!catalog_.datasets.contains(id) || directory_.hidden.contains(id), "a deletion was undone");
    for (const int token : revoked_tokens_) require(!is_in_force(token), "a revoked token works");
  }

  std::mt19937_64 random_;
  const OldRule rule_;
  const bool may_write_off_three_groups_ = draw(2) == 0;
  uint64_t step_ = 0;
  Revision revision_ = 0;
  std::vector<ModelHolder> holders_;
  ModelCatalog catalog_;
  Directory& directory_ = catalog_.directory;
  std::vector<ModelCatalog> backups_;

  // What users and the operator were told.
  std::map<Block, Fingerprint> confirmed_;
  std::map<Block, std::vector<HolderId>> first_homes_;
  std::set<DatasetId> deleted_;
  std::set<int> revoked_tokens_;
  Ids barely_known_;         // They were admitted while older holders of under three groups were up.
  bool has_images_ = false;  // The catalog last went back without knowing it.
  bool has_written_off_ = false;
  std::string broken_;
};

std::string first_broken_promise(OldRule rule, int seeds = kSeeds) {
  spdlog::set_level(spdlog::level::err);
  for (int seed = 0; seed < seeds; ++seed) {
    const std::string broken = History(seed, rule).run();
    if (!broken.empty()) return broken + " of seed " + std::to_string(seed);
  }
  return "";
}

TEST(RecoveryModel, BreaksNoPromise) { EXPECT_EQ(first_broken_promise(OldRule::none, kSeeds / 6), ""); }

TEST(RecoveryModel, FindsUploadsThatARecoveredDeletionDestroys) {
  EXPECT_THAT(first_broken_promise(OldRule::recovered_deletion_destroys),
              HasSubstr("a deletion destroyed a later upload"));
}

TEST(RecoveryModel, FindsTheBugsOfOldRulesForEndingARecovery) {
  for (const OldRule rule : {OldRule::write_off_lasts_for_ever, OldRule::emptied_holder_is_a_witness,
                             OldRule::emptied_holder_is_whole_at_once, OldRule::newcomer_takes_uploads})
    EXPECT_THAT(first_broken_promise(rule), HasSubstr("a saved block was")) << static_cast<int>(rule);
}

TEST(RecoveryModel, FindsBlocksThatAreReplacedIfARecoveryReopens) {
  EXPECT_THAT(first_broken_promise(OldRule::recovery_reopens), HasSubstr("a saved block was replaced"));
}

TEST(RecoveryModel, FindsBlocksThatAreShutOutWithDrainedHolders) {
  EXPECT_THAT(first_broken_promise(OldRule::forgotten_drain_shuts_out), HasSubstr("was shut out with its holders"));
}

TEST(RecoveryModel, KnownIssueABlockOnHoldersThatFewKnewIsDenied) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(first_broken_promise(OldRule::none_and_no_excuse), ""), "a saved block was denied");
}

}  // namespace
}  // namespace dlvr
