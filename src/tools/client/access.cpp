#include "tools/client/access.h"

#include <CLI/CLI.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "common/base/fault.h"
#include "common/http/url.h"
#include "common/protocol/json.h"
#include "tools/client/files.h"

namespace dlvr {
namespace {

[[noreturn]] void refuse(const std::string& message) { throw Fault(FaultKind::bad_input, "bad_access", message); }

// A node keeps its pid file locked while it runs.
bool is_unlocked(const std::filesystem::path& pid_file) {
  const int descriptor = open(pid_file.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return false;
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET};
  const bool is_free = fcntl(descriptor, F_GETLK, &lock) == 0 && lock.l_type == F_UNLCK;
  close(descriptor);
  return is_free;
}

bool is_listening(const Url& url) {
  boost::asio::io_context loop;
  boost::asio::ip::tcp::socket socket(loop);
  boost::system::error_code failure;
  const auto found = boost::asio::ip::tcp::resolver(loop).resolve(url.host, url.port, failure);
  return !failure && !socket.connect(*found.begin(), failure);
}

// A copy of a cluster's folder has the same URLs and token, so its commands would act on the original.
void require_own_gateways(const std::filesystem::path& dir, const JsonField& cluster) {
  const std::optional<JsonField> nodes = cluster.find("nodes");
  if (!nodes) return;
  std::vector<std::pair<std::filesystem::path, std::string>> gateways;
  for (const JsonField& node : nodes->items()) {
    if (const auto url = node.find("url"))
      gateways.emplace_back(dir / "run" / (node["id"].text() + ".pid"), url->text());
  }
  const auto are_stopped = [&] {
    return std::ranges::all_of(gateways, [](const auto& gateway) { return is_unlocked(gateway.first); });
  };
  for (const auto& [pid_file, url] : gateways) {
    // Each twice, since one of its own may be starting or stopping.
    if (are_stopped() && is_listening(Url(url)) && are_stopped() && is_listening(Url(url)) && are_stopped()) {
      refuse("the cluster in " + dir.string() + " is not running, and another one answers at " + url);
    }
  }
}

Json read_cluster(const std::filesystem::path& dir) {
  const auto path = dir / "cluster.json";
  if (!exists(path)) refuse("there is no cluster in " + dir.string() + ": start one with `dlvr up`");
  return parse_json(read_input(path), path.string());
}

Access local_access(const std::filesystem::path& dir) {
  const Json json = read_cluster(dir);
  const JsonField cluster(json);
  require_own_gateways(dir, cluster);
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
  if (dir_.empty() && !ca_file_.empty() && !std::filesystem::is_regular_file(ca_file_))
    refuse("--ca-file or DLVR_CA_FILE names " + ca_file_.string() + ", which is not a file");
  access.ca_file = ca_file_;
  return access;
}

std::vector<std::string> AccessOptions::local_holders() const {
  std::vector<std::string> names;
  if (dir_.empty()) return names;
  const Json json = read_cluster(dir_);
  for (const JsonField& node : JsonField(json)["nodes"].items()) {
    if (node["role"].text() == "holder") names.push_back(node["id"].text());
  }
  return names;
}

}  // namespace dlvr
