#include "tools/cli/make_dataset.h"

#include <fmt/core.h>

#include "common/protocol/dataset.h"
#include "tools/client/reduction_call.h"
#include "tools/ingest/progress_line.h"

namespace dlvr {

void make_dataset(const Access& access, const std::string& name, const std::string& how, const Json& request,
                  bool prints_json) {
  validate_name(name);
  Client client(access);
  ProgressLine progress;
  const Json saved = call_to_make(client, name, how, request,
                                  [&](double done) { progress.show_if_due(fmt::format("{:.0f}%", 100 * done)); });
  progress.erase();
  if (prints_json) return fmt::print("{}\n", dump(saved));
  fmt::print("{}: {} of {} timesteps are ready\n", name, saved.at("ready").size(), dump(saved.at("timesteps")));
}

}  // namespace dlvr
