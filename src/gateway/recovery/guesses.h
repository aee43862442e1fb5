// See journal/bugs/guessed-description-stays.md.
#pragma once

#include "gateway/access/permit.h"
#include "gateway/recovery/survey.h"

namespace dlvr {

// Takes off the record the datasets whose description was guessed and has now been found, so that they are recovered
// under it.
Async<> forget_outdated_guesses(Catalog& catalog, const Permit& permit, const HolderSurvey& survey);

}  // namespace dlvr
