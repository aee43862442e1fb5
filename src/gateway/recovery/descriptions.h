// Which description a recovery records for a dataset.
#pragma once

#include "gateway/access/permit.h"
#include "gateway/recovery/survey.h"

namespace dlvr {

// Throws unless every gateway could read it.
DatasetPtr dataset_of(const wire::DatasetNote& note, DatasetId id);

// The first timestep that has another time in each, if there is one.
std::optional<uint32_t> first_other_time(const Dataset& a, const Dataset& b);

// The latest note that continues the record, or else the record. Null if there is neither. If notes part in their
// times, and blocks were saved under both, it ends where they part until the admin chooses. Takes out of the survey the
// blocks that were saved for other times.
Async<DatasetPtr> newest_description(Context& context, DatasetId id, HolderSurvey& survey, RecoveryReport& report);

// Whether one of these holders has a receipt under another time than the record's, which some holder has too.
Async<bool> has_rival_times(Context& context, DatasetId id, const HolderSurvey& survey,
                            const std::vector<HolderId>& holders);

// For the blocks that no holder has a description of. Records the admin's if it is for them, and otherwise warns.
Async<> describe_or_warn(Context& context, const Permit& permit, const HolderSurvey& survey,
                         const std::optional<RecoveryChoices::Description>& given, RecoveryReport& report);

}  // namespace dlvr
