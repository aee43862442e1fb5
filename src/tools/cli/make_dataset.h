#pragma once

#include "tools/client/client.h"

namespace dlvr {

// Has the holders derive or copy a dataset, as call_to_make() does. Shows the progress, and prints what is ready.
void make_dataset(const Access& access, const std::string& name, const std::string& how, const Json& request,
                  bool prints_json);

}  // namespace dlvr
