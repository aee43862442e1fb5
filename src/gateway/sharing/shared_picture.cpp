#include "gateway/sharing/shared_picture.h"

#include <algorithm>
#include <tuple>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Clients send what is left of a limit, and links are measured roughly. So spans may differ by one part in this.
constexpr int kSpanParts = 8;

size_t bytes_of(const Manifest& manifest) {
  return manifest.ids.size() * (sizeof(BlockId) + sizeof(float) + sizeof(Level)) + manifest.parts.size() +
         manifest.request.shorthand.size() + manifest.request.view.transfer.points.size() * sizeof(TransferPoint);
}

}  // namespace

std::string sharing_key(FrameRequest request) {
  request.limit_ms = 0;
  request.shorthand.clear();
  return json_of_request(request, std::nullopt);
}

DrawingSpan::DrawingSpan(const FrameHandle& frame) : from(frame.times().arrived) {
  const Duration limit = frame.request().limit_ms * 1ms;
  end = from + std::max(limit - frame.link().least_time_to_send(frame.request().view.pixels().area()), limit / 3);
}

bool DrawingSpan::stands_in_for(const DrawingSpan& other) const {
  const Duration slack = other.length() / kSpanParts;
  return length() + slack >= other.end - std::max(from, other.from) && other.from < end && end <= other.end + slack;
}

SharedPicture::SharedPicture(FrameHandle frame, Picture picture, Png png, std::shared_ptr<const PngParts> parts,
                             Time now)
    : arrived_(frame.times().arrived),
      parts_(std::move(parts)),
      bytes_(sizeof(*this) + parts_->bytes() + bytes_of(picture.manifest)),
      given_(frame.composed(std::move(picture), std::move(png), now)) {}

bool SharedPicture::is_better_than(const SharedPicture& other, const Planner& planner) const {
  const auto faults = [&](const GivenPicture& given) {
    const Picture& picture = given.picture;
    return std::tuple(picture.has_holes, !given.has_full_detail(),
                      planner.error_of(picture.cuts) + picture.added_error);
  };
  return faults(given_) < faults(other.given_);
}

// Only the tries since it joined were made for that frame, with its deadline. They must cover what the others do.
std::optional<std::vector<Event>> SharedPicture::events_for(const FrameHandle& frame, Time joined) const {
  std::vector<Event> events;
  if (given_.picture.manifest.events.empty()) return events;
  const std::set<std::string> failed = frame.failed_holders();
  const int later_ms = (frame.times().arrived - arrived_) / 1ms;
  std::set<std::pair<BlockId, Part>> needed, tried;
  for (Event event : given_.picture.manifest.events) {
    if (!event.sent_ms && event.ended_ms < later_ms && !failed.contains(event.holder)) return std::nullopt;
    if (event.sent_ms) {
      const bool is_its_own = *event.sent_ms >= (joined - arrived_) / 1ms;
      for (size_t n = 0; n < event.blocks.size(); ++n)
        (is_its_own ? tried : needed).emplace(event.blocks[n], event.part(n));
      if (!is_its_own) continue;
      *event.sent_ms -= later_ms;
    }
    event.ended_ms = std::max(event.ended_ms - later_ms, 0);
    events.push_back(std::move(event));
  }
  const auto was_tried = [&](const auto& row) {
    return tried.contains(row) || tried.contains({row.first, kWholeBlock});
  };
  return std::ranges::all_of(needed, was_tried) ? std::optional(std::move(events)) : std::nullopt;
}

std::optional<Png> SharedPicture::png_for(const FrameHandle& frame, Time joined) {
  const std::optional<std::vector<Event>> events = events_for(frame, joined);
  if (!events) return std::nullopt;
  if (std::exchange(names_its_request_, false)) {
    auto parts = std::make_shared<PngParts>(*parts_);
    Manifest common = given_.picture.manifest;
    common.limited_by.reset();
    parts->manifest = DeflatedText(json_of_picture(common) + '}');
    parts_ = std::move(parts);
  }
  std::string own = json_of_request(frame.request(), frame.seq()) + ',' + json_of_events(*events) + ',';
  const size_t bytes = parts_->bytes() + own.size();
  auto limit = given_.has_full_detail() ? nullptr : frame.limit_on(given_.picture);
  return Png{
      bytes, [parts = parts_, own = std::move(own), limit = std::move(limit)](bool final) {
        return parts->assemble(std::string(json_start(final)) + own + (limit ? json_of_limit(limit()) + ',' : ""));
      }};
}

}  // namespace dlvr
