#include "schedule/canvas.h"

#include <algorithm>

namespace dlvr {

const Drawing* Canvas::best(PlaceId place) const {
  for (const DrawingId id : places_[place].drawings) {
    if (dispatcher_.drawing(id).is_complete()) return &dispatcher_.drawing(id);
  }
  return nullptr;
}

PlaceId Canvas::add_place(std::array<bool, 2> in_pass) {
  places_.push_back({in_pass});
  for (const Pass pass : {kFloorPass, kFinePass}) open_[pass] += in_pass[pass];
  return places_.size() - 1;
}

DrawingId Canvas::add_drawing(PlaceId place, const Sketch& sketch, Priority priority, Due due) {
  place_of_.push_back(place);
  return places_[place].drawings.emplace_back(dispatcher_.add(sketch, priority, due));
}

void Canvas::share_with_floor(PassPlan& finer) {
  std::map<std::pair<uint32_t, uint32_t>, Place*> floor;
  for (PlaceId place = 0; place < places_.size(); ++place) {
    const Piece& piece = planned(place).sketch.piece;
    if (places_[place].in_pass[kFloorPass]) floor[{piece.begin, piece.end}] = &places_[place];
  }
  std::erase_if(finer.allotments, [&](const Allotment& allotment) {
    const auto found = floor.find({allotment.sketch.piece.begin, allotment.sketch.piece.end});
    if (allotment.sketch.finest != kCoarsest || found == floor.end()) return false;
    found->second->in_pass[kFinePass] = true;
    open_[kFinePass] += found->second->open;
    return true;
  });
}

void Canvas::close(PlaceId place) {
  if (!std::exchange(places_[place].open, false)) return;
  for (const Pass pass : {kFloorPass, kFinePass}) open_[pass] -= places_[place].in_pass[pass];
  for (const DrawingId id : places_[place].drawings) dispatcher_.abandon(id);
}

std::array<bool, 2> Canvas::remove(PlaceId place) {
  close(place);
  return std::exchange(places_[place].in_pass, {});
}

size_t Canvas::missing_blocks(Pass pass) const {
  size_t count = 0;
  for (PlaceId place = 0; place < places_.size(); ++place) {
    if (places_[place].in_pass[pass] && !best(place)) count += planned(place).sketch.piece.size();
  }
  return count;
}

Picture Canvas::picture(Pass pass, Time arrived, Time now) const {
  Picture picture{.drawn_ms = static_cast<int>((now - arrived) / std::chrono::milliseconds(1))};
  count_tasks(dispatcher_, picture);
  Manifest& manifest = picture.manifest;
  for (const RankedBlock& block : lineup_.ranking()) {
    manifest.ids.push_back(block.id);
    manifest.scores.push_back(block.score);
  }
  manifest.levels.assign(manifest.ids.size(), kMissing);
  std::vector<const Drawing*> drawn;
  for (PlaceId place = 0; place < places_.size(); ++place) {
    if (!places_[place].in_pass[pass]) continue;
    const Drawing* drawing = best(place);
    if (drawing) drawn.push_back(drawing);
    if (drawing == &planned(place)) continue;
    std::ranges::move(dispatcher_.events(places_[place].drawings.front(), arrived, now),
                      std::back_inserter(manifest.events));
  }
  std::ranges::sort(drawn, {}, [](const Drawing* drawing) { return drawing->sketch.piece.begin; });
  for (const Drawing* drawing : drawn) {
    picture.parts.insert(picture.parts.end(), drawing->parts.begin(), drawing->parts.end());
    for (const Lineup::Entry& entry : lineup_.entries(drawing->sketch.piece)) {
      manifest.levels[entry.rank] = drawing->sketch.cuts.level(entry.rank);
    }
  }
  return picture;
}

}  // namespace dlvr
