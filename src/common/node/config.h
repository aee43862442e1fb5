// A node's TOML file. To add a key, add a member here and a line to `for_each_key` below.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "common/net/identity.h"

namespace dlvr {

struct NodeConfig {
  // These three must match the node's certificate.
  std::string name;
  Role role = Role::anonymous;
  std::string group;

  // Relative paths start at the config file's folder.
  std::filesystem::path data_dir;
  std::filesystem::path keys_dir;  // See CredentialFiles.
  std::filesystem::path pid_file;  // If set, the node keeps this file locked, which tells its process id.

  std::string listen;         // "host:port" for other nodes.
  std::string advertise;      // Where they reach it. By default, `listen`.
  std::string status_listen;  // /metrics and /healthz, on loopback. Empty for none.
  std::string log_level = "info";
  std::vector<std::string> revoked;  // Names of nodes to shut out.

  struct Holder {
    std::vector<std::string> gateways;  // Their `advertise` addresses, to join through.
    int64_t cache_mb = 1024;
    int64_t drawing_mb = 0;     // For the decoded bricks of the tasks that are under way. 0: no limit.
    int64_t disk_mb = 0;        // 0: as much as the disk has room for.
    bool part_time = false;     // It is often off, as at night.
    double link_mbit = 0;       // The most traffic, each way. 0: no limit.
    bool yields = true;         // Every other program on the machine gets a core first.
    bool trusts_cache = false;  // It runs even where it cannot read its disk past the file system's cache.
  } holder;

  struct Gateway {
    std::string http_listen;  // "host:port" for users. Beyond loopback it needs the two TLS files.
    std::string url;          // How users reach it.
    std::filesystem::path tls_certificate, tls_key;
    std::filesystem::path admin_token_file;  // Holds a token with admin rights and no per-user limits.
    std::vector<std::string> urls;           // Of all the gateways that were known when this file was written.
    int64_t recent_frames_mb = 128;          // For pictures that equal requests can have. 0: requests share nothing.
    int64_t summaries_mb = 512;              // For the summaries of ready timesteps, which frames are scored by.
    int64_t summaries_disk_mb = 16384;       // For their copies in `data_dir`.
    double link_mbit = 0;                    // The most to plan for, whatever is measured. 0: no limit.
  } gateway;

  struct Catalog {
    std::vector<std::string> endpoints;  // "host:port" of each etcd member's client port, which speaks TLS.
    std::vector<std::string> peers;      // For members: "name=host:port" of each member's peer port.
  } catalog;

  // The same on every node. `dlvr up --set policy.KEY=VALUE` sets them.
  struct Policy {
    int64_t cluster_edge = 0;     // Blocks are placed in aligned cubes with this many to an edge. 0 is automatic.
    double repair_grace_s = 600;  // How long a holder may be absent before its copies are made again.
    double part_time_grace_s = 4 * 86400;  // The same for a part-time holder, at most.
    double orphan_age_s = 3600;            // How long a copy may be on no record before it is set aside.
    double set_aside_s = 30 * 86400;       // How long a copy is kept whose block is saved with other content.
    double scrub_period_s = 14 * 86400;    // How often a holder reads back all that it has.
    // How many holders have each coarse region whose finest level is 1, 2 and 3.
    std::string region_copies = "3,10,110";
    int64_t part_copies = 2;           // How many have each rounded part of a large block. More copies get fewer bits.
    std::string schedule = "default";  // See docs/internals/scheduling.md.
  } policy;

  // For tests. The scheduler never reads these.
  struct Injected {
    double slowdown = 0;  // Work at 1/slowdown of one core. 0: at full speed, on all cores.
    double link_mbit = 0;
    double rtt_ms = 0;
    std::string fault_key;  // Lets `dlvr fault` act on the node. Empty: it cannot.
  } injected;

  // Throws a Fault that names the key, for an unknown key or a bad value.
  static NodeConfig load(const std::filesystem::path& file);
  // The same, and the file must be for this role.
  static NodeConfig load(const std::filesystem::path& file, Role role);
  // The same, for settings that are not one whole node's.
  static NodeConfig load_partial(const std::filesystem::path& file);
  // Throws what load() would for a missing key or a bad value.
  void validate() const;
  // Writes the keys that differ from their defaults.
  void save(const std::filesystem::path& file) const;
  // Every key with its default, as save() would write it.
  static std::string defaults_as_toml();
  // Sets one key from "KEY=VALUE". A key without a table is looked up under `policy` too.
  void set(const std::string& assignment);
};

// Calls `visit(key, member)` for every key.
template <class Config, class Visit>
void for_each_key(Config& config, Visit visit) {
  visit("name", config.name);
  visit("role", config.role);
  visit("group", config.group);
  visit("data_dir", config.data_dir);
  visit("keys_dir", config.keys_dir);
  visit("pid_file", config.pid_file);
  visit("listen", config.listen);
  visit("advertise", config.advertise);
  visit("status_listen", config.status_listen);
  visit("log_level", config.log_level);
  visit("revoked", config.revoked);
  visit("holder.gateways", config.holder.gateways);
  visit("holder.cache_mb", config.holder.cache_mb);
  visit("holder.drawing_mb", config.holder.drawing_mb);
  visit("holder.disk_mb", config.holder.disk_mb);
  visit("holder.part_time", config.holder.part_time);
  visit("holder.link_mbit", config.holder.link_mbit);
  visit("holder.yields", config.holder.yields);
  visit("holder.trusts_cache", config.holder.trusts_cache);
  visit("gateway.http_listen", config.gateway.http_listen);
  visit("gateway.url", config.gateway.url);
  visit("gateway.tls_certificate", config.gateway.tls_certificate);
  visit("gateway.tls_key", config.gateway.tls_key);
  visit("gateway.admin_token_file", config.gateway.admin_token_file);
  visit("gateway.urls", config.gateway.urls);
  visit("gateway.summaries_mb", config.gateway.summaries_mb);
  visit("gateway.recent_frames_mb", config.gateway.recent_frames_mb);
  visit("gateway.summaries_disk_mb", config.gateway.summaries_disk_mb);
  visit("gateway.link_mbit", config.gateway.link_mbit);
  visit("catalog.endpoints", config.catalog.endpoints);
  visit("catalog.peers", config.catalog.peers);
  visit("policy.cluster_edge", config.policy.cluster_edge);
  visit("policy.region_copies", config.policy.region_copies);
  visit("policy.part_copies", config.policy.part_copies);
  visit("policy.scrub_period_s", config.policy.scrub_period_s);
  visit("policy.repair_grace_s", config.policy.repair_grace_s);
  visit("policy.part_time_grace_s", config.policy.part_time_grace_s);
  visit("policy.orphan_age_s", config.policy.orphan_age_s);
  visit("policy.set_aside_s", config.policy.set_aside_s);
  visit("policy.schedule", config.policy.schedule);
  visit("injected.slowdown", config.injected.slowdown);
  visit("injected.link_mbit", config.injected.link_mbit);
  visit("injected.rtt_ms", config.injected.rtt_ms);
  visit("injected.fault_key", config.injected.fault_key);
}

}  // namespace dlvr
