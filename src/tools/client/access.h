#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace CLI {
class App;
}

namespace dlvr {

// In place of "no_answer" or "late", the reason of a Fault that waiting will not cure: a wrong address or certificate.
constexpr const char* kBadSetup = "bad_setup";

// How to reach a cluster, and as whom.
struct Access {
  std::vector<std::string> gateways;  // At least one, such as "https://host:port".
  std::string token;
  std::filesystem::path ca_file;  // For HTTPS. If empty, the system's authorities are trusted.
};

// The options of every command that calls a cluster. A token is never an argument, which others could see.
class AccessOptions {
 public:
  // Adds --dir, --url, --token-file and --ca-file. This object must outlive the parse.
  void add_to(CLI::App& command);

  // Reads D/cluster.json, or takes the token from its file or from DLVR_TOKEN. Throws a bad_input Fault.
  Access access() const;
  // The names of the holders in D/cluster.json. None without --dir.
  std::vector<std::string> local_holders() const;

 private:
  std::filesystem::path dir_, token_file_, ca_file_;
  std::vector<std::string> urls_;
};

}  // namespace dlvr
