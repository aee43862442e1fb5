// The half of Copier that brings bundles of parts.
#include <spdlog/spdlog.h>

#include "common/net/parallel.h"
#include "common/net/stoppable_calls.h"
#include "common/protocol/convert.h"
#include "common/volume/bundles.h"
#include "holder/store/copier.h"

namespace dlvr {
namespace {

// Their sources work on them side by side.
constexpr size_t kCutsAtOnce = 4;

uint64_t float_bytes_of_part(const Geometry& geometry) {
  const uint64_t side = geometry.block / 2 + 2 * kBorder;
  return sizeof(float) * side * side * side;
}

uint64_t usual_bytes(const Geometry& geometry, size_t parts) {
  return static_cast<uint64_t>(share_for_part(2) * static_cast<double>(parts * float_bytes_of_part(geometry)));
}

std::vector<BlockId> blocks_in(const Geometry& geometry, const RegionKey& bundle) {
  std::vector<BlockId> blocks = Bundles(geometry).blocks_in(bundle.corner);
  require_wire(!blocks.empty(), "bundle");
  return blocks;
}

}  // namespace

Async<> Copier::build_bundle(const wire::BuildRegion& order, std::stop_token stop) {
  RegionKey bundle = from_wire(order.region());
  const Geometry geometry = from_wire(order.geometry());
  std::vector<std::pair<BlockKey, const Sources*>> parts;
  for (const wire::SourcedBlocks& set : order.parts()) {
    for (const BlockKey& key : from_wire(set.blocks())) {
      require_wire(key.of == bundle.of, "block");
      parts.emplace_back(key, &set.sources());
    }
  }
  const auto block_of = [](const auto& part) { return part.first.block; };
  require_wire(std::ranges::is_permutation(blocks_in(geometry, bundle), parts, {}, {}, block_of), "list of parts");
  const auto room = co_await memory_.take(2 * usual_bytes(geometry, parts.size()));
  if (workers_.store.has(bundle)) co_return;

  // If no bits fit, it is kept without any parts, so that it is not ordered again.
  BundleDraft best(geometry, bundle);
  for (BitSearch search; search.next() > 0;) {
    bundle.bits = static_cast<int8_t>(search.next());
    BundleDraft draft(geometry, bundle);
    const auto add_part = [&](size_t n) -> Async<> {
      wire::CutPart request;
      add_key(*request.mutable_block(), parts[n].first);
      *request.mutable_geometry() = order.geometry();
      request.set_octant(Bundles::octant_of(bundle.corner));
      request.set_bits(bundle.bits);
      request.set_grant(order.grant());
      for (const wire::Source& source : *parts[n].second) {
        require_not_stopped(stop);
        const auto answer = co_await cut(source, request, float_bytes_of_part(geometry));
        const std::span block(&parts[n].first.block, 1);
        if (answer && co_await add_to(draft, block, *answer)) co_return;
      }
      throw no_source();
    };
    co_await for_each_index(parts.size(), kCutsAtOnce, add_part);
    const double allowed_bytes =
        share_for_part(static_cast<int>(order.copies())) * static_cast<double>(draft.exact_bytes());
    if (search.note(draft.bytes(), static_cast<uint64_t>(allowed_bytes))) best = std::move(draft);
  }
  const auto save = [&] { workers_.store.put(bundle.of, geometry, best.items(), Clock::now(), workers_.pace); };
  co_await workers_.write(save);
}

Async<> Copier::copy_bundle(const wire::CopyRegion& order, std::stop_token stop) {
  RegionKey bundle = from_wire(order.region());
  const Geometry geometry = from_wire(order.geometry());
  const std::vector<BlockId> blocks = blocks_in(geometry, bundle);
  wire::ReadBundle request;
  *request.mutable_bundle() = order.region();
  request.set_grant(order.grant());
  const uint64_t bytes = usual_bytes(geometry, blocks.size());
  const auto room = co_await memory_.take(bytes);
  for (const wire::Source& source : order.sources()) {
    if (workers_.store.has(bundle)) break;
    require_not_stopped(stop);
    const auto answer = co_await ask<wire::PartCopies>(source, request, bytes);
    if (!answer || answer->message.bits() >= kEveryBit) continue;
    bundle.bits = static_cast<int8_t>(answer->message.bits());
    BundleDraft draft(geometry, bundle);
    const auto wanted = std::span(blocks).first(bundle.bits > 0 ? blocks.size() : 0);
    if (!co_await add_to(draft, wanted, *answer)) continue;
    const auto save = [&] { workers_.store.put(bundle.of, geometry, draft.items(), Clock::now(), workers_.pace); };
    co_await workers_.write(save);
  }
  if (!workers_.store.has(bundle)) throw no_source();
}

Async<std::optional<Parcel<wire::PartCopies>>> Copier::cut(const wire::Source& source, const wire::CutPart& request,
                                                           uint64_t bytes) {
  if (source.name() != endpoint_.identity().name) co_return co_await ask<wire::PartCopies>(source, request, bytes);
  try {
    const auto cut_own = [&] { return cut_part(workers_.store, request, workers_.pace); };
    co_return co_await workers_.read(cut_own);
  } catch (const Fault& fault) {
    spdlog::info("could not cut a part from this holder's own disk: {}", fault.what());
    co_return std::nullopt;
  }
}

Async<bool> Copier::add_to(BundleDraft& draft, std::span<const BlockId> blocks,
                           const Parcel<wire::PartCopies>& answer) {
  try {
    const auto check = [&] { return draft.check(blocks, answer); };
    const std::vector<NewItem> checked = co_await workers_.write(check);
    draft.add(checked, answer);
    co_return true;
  } catch (const Fault& fault) {
    spdlog::warn("another holder sent a bad part: {}", fault.what());
    co_return false;
  }
}

}  // namespace dlvr
