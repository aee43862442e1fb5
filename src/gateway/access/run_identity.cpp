#include "gateway/access/run_identity.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <fstream>

#include "common/base/secret.h"
#include "common/base/text_file.h"
#include "common/net/address.h"

namespace dlvr {
namespace {

// The runs between may have been stopped before they reached the catalog.
constexpr size_t kMostStopped = 64;

// Which folder it is, unless another process has the lock. This one keeps it for life.
std::optional<std::string> lock_folder(const std::filesystem::path& folder) {
  const int descriptor = open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  struct stat status{};
  if (descriptor < 0 || flock(descriptor, LOCK_EX | LOCK_NB) != 0 || fstat(descriptor, &status) != 0) return {};
  return fmt::format("{}:{}", status.st_dev, status.st_ino);
}

}  // namespace

RunIdentity::RunIdentity(Node& node) {
  const NodeConfig& config = node.config();
  if (std::string boot; std::ifstream("/proc/sys/kernel/random/boot_id") >> boot) {
    std::error_code error;
    const std::string network = std::filesystem::read_symlink("/proc/self/ns/net", error);
    const std::string& address = config.gateway.http_listen;
    if (!error && HostPort::parse(address).port != 0) marks_.push_back(fmt::format("{} {} {}", boot, network, address));
    if (const auto folder = lock_folder(config.data_dir)) marks_.push_back(boot + " " + *folder);
  }

  const std::filesystem::path file = config.data_dir / "stopped-1";
  std::ifstream ids(file);
  for (std::string id; stopped_.size() < kMostStopped && ids >> id;) stopped_.push_back(id);
  const std::string id = fmt::format("{:016x}", random_id());
  marks_.push_back(id);
  node.on_stop([file, text = fmt::format("{}\n{}\n", id, fmt::join(stopped_, "\n"))] {
    try {
      write_private_text(file, text);
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}", error.what());
    }
  });
}

bool RunIdentity::has_had(const record::Session& session) const {
  return std::ranges::any_of(session.marks(), [this](const std::string& mark) {
    return std::ranges::count(marks_, mark) > 0 || std::ranges::count(stopped_, mark) > 0;
  });
}

}  // namespace dlvr
