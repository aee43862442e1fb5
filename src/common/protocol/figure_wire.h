// A view's cut, surfaces and colours from a second field, between a gateway and a holder.
#pragma once

#include "common/protocol/figure.pb.h"
#include "common/view/view.h"

namespace dlvr {

// Without what holders do not need: the second field's name, and colours that no face will have.
wire::Figure encode_figure(const View& view);

// Throws a Fault on a malformed message. The view has yet to be validated.
void decode_figure(const wire::Figure& message, View& view);

}  // namespace dlvr
