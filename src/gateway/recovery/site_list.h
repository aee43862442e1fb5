// What the operator tells a recovery of the site, which no loss of data touches. See journal/sealing.md.
#pragma once

#include "common/protocol/recovery_report.h"
#include "gateway/access/permit.h"
#include "gateway/recovery/survey.h"

namespace dlvr {

// After a known loss, this is the list that the recovery awaits. At any time it lets in those on it that were kept out.
Async<> take_site_list(Context& context, SiteList site, Permit permit);

// While the recovery awaits the list's holders: puts on record those that the catalog lacks, and keeps all others out.
Async<> follow_site_list(Catalog& catalog, const Permit& permit);

// A back-up is this cluster's if a holder knows one of its datasets.
Async<> adopt_if_shared(Catalog& catalog, const HolderSurvey& survey);

// For a person: what awaits `dlvr recover --adopt`, if anything does.
std::string adoption_remark(const Context& context);
void warn_of_holders_kept_out(const Directory& directory, RecoveryReport& report);

}  // namespace dlvr
