#pragma once

#include <filesystem>
#include <string>

namespace dlvr {

// Where things lie in a local cluster's folder. A node's data is kept apart from all else, so that it can be wiped.
class ClusterFolder {
 public:
  using Path = std::filesystem::path;

  explicit ClusterFolder(const Path& dir) : root_(std::filesystem::weakly_canonical(std::filesystem::absolute(dir))) {}

  const Path& root() const { return root_; }
  Path description() const { return root_ / "cluster.json"; }
  Path configs() const { return root_ / "config"; }
  Path config(const std::string& node) const { return configs() / (node + ".toml"); }
  Path all_data() const { return root_ / "data"; }
  Path data(const std::string& node) const { return all_data() / node; }
  Path all_keys() const { return root_ / "keys"; }
  Path keys(const std::string& node) const { return all_keys() / node; }
  Path authorities() const { return all_keys() / "authorities"; }
  Path admin_token() const { return all_keys() / "admin-token"; }
  Path log(const std::string& node) const { return root_ / "logs" / (node + ".log"); }
  Path run() const { return root_ / "run"; }
  Path pid_file(const std::string& node) const { return run() / (node + ".pid"); }
  // How many groups it has, since some may have no node yet. Folders of 0.2.0 lack it.
  Path group_count() const { return configs() / "groups"; }
  // Exists once the cluster has served.
  Path founded_mark() const { return configs() / "founded"; }

 private:
  Path root_;
};

// Keeps other `up`s of the folder waiting while it lives.
class FolderLock {
 public:
  explicit FolderLock(const ClusterFolder& folder);
  FolderLock(const FolderLock&) = delete;
  FolderLock& operator=(const FolderLock&) = delete;
  ~FolderLock();

 private:
  int descriptor_;
};

}  // namespace dlvr
