// A record that holders' receipts contradict. Only old images with a wrong `--power-cut` can leave one, or an earlier
// release's `--accept-loss`. See journal/sealing.md.
#pragma once

#include "gateway/access/permit.h"
#include "gateway/recovery/survey.h"

namespace dlvr {

// Takes each such dataset off the record, so that the rest of the pass meets both sides, and leaves the choice to the
// admin. It heeds only holders that were written off, or that a loss has yet to list. It passes over the datasets in
// `questioned`, and adds to those.
Async<> question_record(Context& context, const Permit& permit, const HolderSurvey& survey,
                        std::set<DatasetId>& questioned, RecoveryReport& report);

}  // namespace dlvr
