// A catalog member's life outside etcd: starting safely.
#pragma once

#include "common/node/child.h"
#include "common/node/config.h"

namespace dlvr {

// Makes sure that the member's disk is fit to vote with (catalog/member/start_rule.h), and then becomes etcd.
// `post_start` is the command that runs run_post_start(), but for its last argument: the cold keys.
[[noreturn]] void run_catalog_member(const NodeConfig& config, CommandLine post_start);

// Takes the operator's word that a copied disk has all that the member had when it last ran.
void trust_catalog_disk(const NodeConfig& config);

}  // namespace dlvr
