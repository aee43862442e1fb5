// The gateway's side of common/protocol/ingest.proto.
#pragma once

#include "common/protocol/ingest.pb.h"
#include "gateway/access/permit.h"
#include "gateway/blocks/layouts.h"
#include "gateway/recovery/recovery.h"

namespace dlvr {

Async<wire::IngestPlan> plan_ingest(Context& context, Recovery& recovery, Layouts& layouts,
                                    wire::IngestPlanRequest request, Permit permit);
Async<wire::IngestReceipt> commit_ingest(Context& context, Recovery& recovery, wire::IngestCommit commit,
                                         Permit permit);

}  // namespace dlvr
