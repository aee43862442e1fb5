// The catalog's authority is made for one admin token, one list of members and one list of revoked nodes: its terms,
// which its certificate states. Other terms take a new authority, so keys from before a change cannot reach the
// catalog, and nothing has to judge which of two tokens or machines is the newer. See journal/secrets-without-dates.md.
#pragma once

#include <filesystem>
#include <string>

#include "common/node/config.h"

namespace dlvr {

std::string catalog_member_name(size_t number);

std::string catalog_terms(const std::filesystem::path& admin_token_file, const NodeConfig& shared);

// The hash of the admin token in this gateway's terms. Throws a Fault if its file holds another token, or its keys are
// of a release that stated no terms.
std::string admin_token_hash(const NodeConfig& gateway);

}  // namespace dlvr
