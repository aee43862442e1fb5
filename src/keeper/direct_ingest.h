// The gateway's side of protocol/ingest.proto.
#pragma once

#include "keeper/layouts.h"
#include "protocol/ingest.pb.h"

namespace dlvr {

Async<wire::IngestPlan> plan_ingest(Context& context, Layouts& layouts, wire::IngestPlanRequest request);
Async<wire::IngestReceipt> commit_ingest(Context& context, wire::IngestCommit commit);

}  // namespace dlvr
