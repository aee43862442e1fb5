// Any bytes give a Fault, or an order that a holder can index by and that survives being sent on.
#include <algorithm>

#include "common/base/check.h"
#include "common/base/fault.h"
#include "common/protocol/work_wire.h"

namespace dlvr {
namespace {

std::optional<Order> decode(const wire::Order& message) {
  try {
    return OrderDecoder().decode(message);
  } catch (const Fault&) {
    return std::nullopt;
  }
}

void check_task(const Subject& subject, const Task& task) {
  int64_t places = 0;
  for (const TreeRange& scene : task.scenes) {
    DLVR_CHECK(BlockTree(subject.geometry).geometry_of(scene.first()).grid().contains(scene.places));
    places += scene.places.count();
  }
  DLVR_CHECK(std::ssize(*task.levels) == places);
  const size_t drawn = task.levels->size() - std::ranges::count(*task.levels, kMissing);
  DLVR_CHECK(!task.is_from_blocks() || task.fingerprints.size() == drawn);
  DLVR_CHECK(task.ids.empty() || task.ids.size() == drawn);
  DLVR_CHECK(task.first_stripe >= 0 && task.end_stripe <= stripe_count(subject.view.rays().height));
}

void check_order(const Order& order) {
  for (const Task& task : order.tasks) check_task(*order.subject, task);
  const wire::Order message = OrderEncoder().encode(order);
  DLVR_CHECK(OrderEncoder().encode(OrderDecoder().decode(message)).SerializeAsString() == message.SerializeAsString());
}

}  // namespace
}  // namespace dlvr

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  dlvr::wire::Order message;
  if (!message.ParseFromArray(data, size)) return 0;
  if (const auto order = dlvr::decode(message)) dlvr::check_order(*order);
  return 0;
}
