#include "gateway/schedule/pass_table.h"

#include <algorithm>

namespace dlvr {
namespace {

// Whether any of these blocks is missing, or coarser than a later one.
bool needs_event(const std::vector<Level>& levels, const std::vector<Rank>& ranks) {
  if (ranks.empty()) return false;
  std::array<Rank, kLevels> last_finer{};
  for (Rank rank = 0; rank < levels.size(); ++rank) {
    if (levels[rank] != kMissing) std::fill(last_finer.begin() + levels[rank] + 1, last_finer.end(), rank);
  }
  return std::ranges::any_of(ranks,
                             [&](Rank rank) { return levels[rank] == kMissing || rank < last_finer[levels[rank]]; });
}

}  // namespace

std::vector<SlotId> PassTable::slots_of(size_t pass) const {
  std::vector<SlotId> ids = passes_[pass].slots;
  std::erase_if(ids, [&](SlotId id) { return slots_[id].split; });
  return ids;
}

std::vector<PieceEstimate> PassTable::last_pieces() const {
  std::vector<PieceEstimate> pieces;
  if (passes_.empty()) return pieces;
  for (const SlotId id : slots_of(passes_.size() - 1)) {
    pieces.push_back(planned(id).estimate);
    pieces.back().cuts = passes_.back().plan.cuts;
  }
  return pieces;
}

SlotId PassTable::add_slot(size_t pass, DrawingId drawing) {
  slot_of_.push_back(slots_.size());
  slots_.push_back({pass, {drawing}});
  return slot_of_.back();
}

void PassTable::add_pass(PassPlan plan, Time now) {
  const bool has_same_grid = !passes_.empty() && passes_.back().plan.cuts.grid == plan.cuts.grid;
  const std::vector<SlotId> before = has_same_grid ? slots_of(passes_.size() - 1) : std::vector<SlotId>();
  std::map<std::pair<uint32_t, uint32_t>, SlotId> by_piece;
  for (const SlotId id : before) by_piece[{planned(id).estimate.piece.begin, planned(id).estimate.piece.end}] = id;
  Pass& pass = passes_.emplace_back();
  for (const size_t kept : plan.kept) pass.slots.push_back(before[kept]);
  // Holders take tasks in the order given, so the risky ones go last and displace nothing.
  std::ranges::stable_sort(plan.assignments, {}, &Assignment::risky);
  for (const auto& [estimate, sharing, risky] : std::exchange(plan.assignments, {})) {
    const DrawingId drawing = dispatcher_.add(estimate);
    pass.slots.push_back(add_slot(passes_.size() - 1, drawing));
    dispatcher_.order(drawing, sharing, false, now);
    if (const auto same = by_piece.find({estimate.piece.begin, estimate.piece.end}); same != by_piece.end()) {
      slots_.back().inherited = slots_[same->second].inherited;
      std::ranges::copy(slots_[same->second].drawings, std::back_inserter(slots_.back().inherited));
    }
  }
  pass.plan = std::move(plan);
}

void PassTable::drop_from(size_t pass) {
  for (SlotId id = 0; id < slots_.size(); ++id) {
    if (slots_[id].pass >= pass) close(id);
  }
  passes_.resize(std::min(pass, passes_.size()));
}

const Drawing* PassTable::best(SlotId id) const {
  const Drawing* best = nullptr;
  if (planned(id).is_complete()) return &planned(id);
  for (const auto* ids : {&slots_[id].drawings, &slots_[id].inherited}) {
    for (const DrawingId other : *ids) {
      const Drawing& drawing = dispatcher_.drawing(other);
      if (drawing.is_complete() && (!best || drawing.estimate.is_finer_than(best->estimate))) best = &drawing;
    }
  }
  return best;
}

DrawingId PassTable::add_backup(SlotId id, const PieceEstimate& estimate) {
  slot_of_.push_back(id);
  return slots_[id].drawings.emplace_back(dispatcher_.add(estimate));
}

void PassTable::close(SlotId id) {
  if (!std::exchange(slots_[id].open, false)) return;
  for (const DrawingId drawing : slots_[id].drawings) dispatcher_.cancel_tasks(drawing);
}

std::vector<SlotId> PassTable::split(SlotId id) {
  close(id);
  slots_[id].split = true;
  std::vector<SlotId> parts;
  for (const Piece& part : ranked_view_.split(planned(id).estimate.piece))
    parts.push_back(add_slot(slots_[id].pass, dispatcher_.add_part(part, slots_[id].drawings.front())));
  for (Pass& pass : passes_) {
    if (std::ranges::count(pass.slots, id)) pass.slots.insert(pass.slots.end(), parts.begin(), parts.end());
  }
  return parts;
}

bool PassTable::is_over(size_t pass) const {
  const std::vector<SlotId>& slots = passes_[pass].slots;
  size_t& closed = passes_[pass].closed;
  while (closed < slots.size() && !slots_[slots[closed]].open) ++closed;
  return closed == slots.size();
}

bool PassTable::has_holes(size_t pass) const {
  return std::ranges::any_of(slots_of(pass), [&](SlotId id) { return !best(id); });
}

PassTable::Error PassTable::error(size_t pass) const {
  Error error;
  for (const SlotId id : slots_of(pass)) {
    const Drawing* drawing = best(id);
    const double hole = drawing ? 0 : planned(id).estimate.missing_error;
    error = {error.all + (drawing ? drawing->estimate.error : hole), error.of_holes + hole};
  }
  return error;
}

Picture PassTable::picture(size_t pass, Time arrived, Time now) const {
  Picture picture{.drawn_ms = static_cast<int>((now - arrived) / std::chrono::milliseconds(1))};
  picture.pass = pass;
  picture.plan = plan(pass);
  count_tasks(dispatcher_, picture);
  Manifest& manifest = picture.manifest;
  manifest.fewer_rays = ranked_view_.fewer_rays(plan(pass).cuts.grid);
  for (const RankedBlock& block : ranked_view_.ranking()) {
    manifest.ids.push_back(block.id);
    manifest.scores.push_back(block.score);
  }
  manifest.levels.assign(manifest.ids.size(), kMissing);
  std::vector<const Drawing*> drawn;
  std::vector<DrawingId> undone;
  std::vector<Rank> without_event;
  for (const SlotId id : slots_of(pass)) {
    const Drawing* drawing = best(id);
    if (drawing) drawn.push_back(drawing);
    if (drawing == &planned(id)) continue;
    undone.push_back(slots_[id].drawings.front());
    std::vector<Event> events = dispatcher_.events(undone.back(), arrived, now);
    if (events.empty() && !planned(id).replicas_failed) {
      for (const RankedView::Entry& entry : ranked_view_.entries(planned(id).estimate.piece))
        without_event.push_back(entry.rank);
    }
    std::ranges::move(events, std::back_inserter(manifest.events));
  }
  std::ranges::move(dispatcher_.unsent_events(undone, arrived), std::back_inserter(manifest.events));
  std::ranges::sort(drawn, {}, [](const Drawing* drawing) { return drawing->estimate.piece.begin; });
  for (const Drawing* drawing : drawn) {
    picture.parts.insert(picture.parts.end(), drawing->parts.begin(), drawing->parts.end());
    for (const RankedView::Entry& entry : ranked_view_.entries(drawing->estimate.piece)) {
      manifest.levels[entry.rank] = drawing->estimate.cuts.level(entry.rank);
    }
  }
  picture.is_excused = !needs_event(manifest.levels, without_event);
  return picture;
}

}  // namespace dlvr
