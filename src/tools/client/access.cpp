#include "tools/client/access.h"

#include <CLI/CLI.hpp>

#include <algorithm>

#include "common/base/fault.h"
#include "common/protocol/json.h"
#include "tools/client/files.h"

namespace dlvr {
namespace {

[[noreturn]] void refuse(const std::string& message) { throw Fault(FaultKind::bad_input, "bad_access", message); }

Access local_access(const std::filesystem::path& dir) {
  const auto path = dir / "cluster.json";
  if (!exists(path)) refuse("there is no cluster in " + dir.string() + ": start one with `dlvr up`");
  const Json json = parse_json(read_input(path), path.string());
  const JsonField cluster(json);
  Access access{.token = cluster["token"].text()};
  for (const JsonField& url : cluster["gateways"].items(1)) access.gateways.push_back(url.text());
  return access;
}

// Editors add a byte order mark or a line end, and neither is part of a token.
std::string clean_token(std::string token) {
  if (token.starts_with("\xEF\xBB\xBF")) token.erase(0, 3);
  CLI::detail::trim(token);
  if (token.empty()) refuse("a token is needed: put it in DLVR_TOKEN, or in a file named by --token-file");
  if (!std::ranges::all_of(token, [](unsigned char c) { return std::isgraph(c); })) {
    refuse("the token must be one word of plain ASCII");
  }
  return token;
}

}  // namespace

void AccessOptions::add_to(CLI::App& command) {
  constexpr auto kGroup = "Which cluster";
  command.add_option("--dir", dir_, "The folder of a cluster that `dlvr up` started")->group(kGroup);
  command.add_option("--url", urls_, "A gateway of a remote cluster; repeat it to name more")
      ->envname("DLVR_URL")
      ->allow_extra_args(false)
      ->delimiter(',')
      ->group(kGroup);
  command.add_option("--token-file", token_file_, "A file that holds your token (or set DLVR_TOKEN)")->group(kGroup);
  command.add_option("--ca-file", ca_file_, "The authority that signed the gateways' certificates")
      ->envname("DLVR_CA_FILE")
      ->check(CLI::ExistingFile)
      ->group(kGroup);
}

Access AccessOptions::access() const {
  if (dir_.empty() && urls_.empty()) refuse("say which cluster, with --dir or --url");
  Access access = dir_.empty() ? Access{.gateways = urls_} : local_access(dir_);
  if (!token_file_.empty()) {
    access.token = read_input(token_file_);
  } else if (const char* token = std::getenv("DLVR_TOKEN"); token && dir_.empty()) {
    access.token = token;
  }
  access.token = clean_token(access.token);
  access.ca_file = ca_file_;
  return access;
}

}  // namespace dlvr
