#include "common/protocol/convert.h"

#include "common/base/fault.h"

namespace dlvr {

void require_wire(bool holds, const char* what) {
  if (!holds) throw Fault(FaultKind::bad_input, "bad_message", std::string("a message has a malformed ") + what);
}

wire::Geometry to_wire(const Geometry& geometry) {
  wire::Geometry message;
  message.mutable_shape()->Add(geometry.shape.begin(), geometry.shape.end());
  message.set_block(geometry.block);
  message.mutable_origin()->Add(geometry.origin.begin(), geometry.origin.end());
  message.mutable_spacing()->Add(geometry.spacing.begin(), geometry.spacing.end());
  return message;
}

Geometry from_wire(const wire::Geometry& message) {
  require_wire(message.shape_size() == 3 && message.origin_size() == 3 && message.spacing_size() == 3, "geometry");
  require_wire(message.splits().empty(), "geometry, with splits");
  Geometry geometry{.block = message.block()};
  std::ranges::copy(message.shape(), geometry.shape.begin());
  std::ranges::copy(message.origin(), geometry.origin.begin());
  std::ranges::copy(message.spacing(), geometry.spacing.begin());
  validate(geometry);
  return geometry;
}

wire::TimestepKey to_wire(const TimestepKey& key) {
  wire::TimestepKey message;
  message.set_dataset(key.dataset);
  message.set_timestep(key.timestep);
  return message;
}

TimestepKey from_wire(const wire::TimestepKey& message) { return {message.dataset(), message.timestep()}; }

wire::RegionKey to_wire(const RegionKey& key) {
  wire::RegionKey message;
  *message.mutable_of() = to_wire(key.of);
  message.set_finest(key.finest);
  message.set_corner(key.corner);
  message.set_content(key.content);
  return message;
}

RegionKey from_wire(const wire::RegionKey& message) {
  require_wire(message.finest() >= 0 && message.finest() <= kCoarsest, "region");
  return {from_wire(message.of()), static_cast<Level>(message.finest()), message.corner(), message.content()};
}

}  // namespace dlvr
