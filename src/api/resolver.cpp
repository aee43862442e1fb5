#include "api/resolver.h"

namespace dlvr {

Async<ResolvedRequest> Resolver::resolve(Json request) {
  ResolvedRequest resolved{request_from_json(request)};
  resolved.timestep = co_await keeper_.ready_timestep(resolved.request.dataset, resolved.request.timestep);
  co_return resolved;
}

}  // namespace dlvr
