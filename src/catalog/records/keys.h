// Where each record lies in etcd. The "1" is the version of all of them.
#pragma once

#include <optional>
#include <string>

#include "common/volume/keys.h"

namespace dlvr::keys {

inline const std::string kAll = "dlvr/";

// Every gateway watches what is under kLive.
inline const std::string kLive = "dlvr/1/live/";
// Every write gives it a random value. Its revision tells a gateway how far its watch has to get, and its version
// whether the watch has left a write out.
inline const std::string kBeacon = kLive + "beacon";

// The small records, which a gateway reads in one go at its start.
inline const std::string kDirectory = kLive + "directory/";
inline const std::string kEdition = kDirectory + "edition";  // Every change to the next twelve compares and touches it.
inline const std::string kDatasets = kDirectory + "dataset/";  // + name: record::Dataset
inline const std::string kDeleted = kDirectory + "deleted/";   // + "DATASET/": record::Deletion
inline const std::string kHolders = kDirectory + "holder/";    // + name: record::Holder
inline const std::string kTokens = kDirectory + "token/";      // + the token's SHA-256: record::Token
inline const std::string kGateways = kDirectory + "gateway/";  // + name: its URL
inline const std::string kSessions = kDirectory + "session/";  // + its id: record::Session
inline const std::string kAdmins = kDirectory + "admin/";      // + a gateway's name: its last admin token's SHA-256
// + a revoked or replaced token's SHA-256: its user's name, if that is known
inline const std::string kLostTokens = kDirectory + "lost-token/";
inline const std::string kRevocations = kDirectory + "recall/";    // + "SUBJECT/ID": record::Revocation
inline const std::string kDamaged = kDirectory + "damaged/";       // + a member's address: its id in etcd, in decimal
inline const std::string kRecovered = kDirectory + "recovered";    // Empty. Touching it has every holder audited.
inline const std::string kRecovering = kDirectory + "recovering";  // record::Recovering, while the catalog is.
inline const std::string kLost = kDirectory + "lost";  // Empty. It is recovering, and is known to have gone back.
inline const std::string kWriteOffs = kDirectory + "write-offs";  // record::WriteOffs
// Random. It changes whenever the catalog may have gone back: see recovering.h.
inline const std::string kGeneration = kDirectory + "generation";
// + each generation that has begun, in decimal: empty. 0.5.0 and earlier did not list theirs.
inline const std::string kGenerations = kDirectory + "generations/";
// Random. It changes with each known loss. Until the first there is no such key, and the epoch is 0.
inline const std::string kEpoch = kDirectory + "epoch";
inline const std::string kEpochs = kDirectory + "epochs/";  // + each epoch that has begun, in decimal: empty
// + "DATASET/": empty. It is of the present epoch, but a holder has shown that the catalog had forgotten some of it.
inline const std::string kSealed = kDirectory + "sealed/";
// While the catalog recovers from a known loss: the names of the site's holders, a line each. Empty until the operator
// has given them.
inline const std::string kHolderList = kDirectory + "holder-list";
// + a holder's name: empty. The operator says that its folder is this cluster's. It goes when the holder has joined.
inline const std::string kAdopted = kDirectory + "adopted/";
// Empty. The catalog is from a back-up that names no authority, so it may be another cluster's. Holders learn nothing
// from it until one has a dataset in common with it, or the operator adopts it.
inline const std::string kUnadopted = kDirectory + "unadopted";
// Empty. Since the loss, too few holders have told which datasets were deleted.
inline const std::string kNamesInDoubt = kDirectory + "names-in-doubt";
// + "DATASET/": the record::Deletion of a dataset that is still on record. See deletions.h.
inline const std::string kHidden = kDirectory + "hidden/";
// + "DATASET/" and the id of a deletion that an admin has overruled, in hexadecimal: empty. No id means 0.
inline const std::string kKept = kDirectory + "kept/";
// + a dataset's name: its id, if that is known. It was deleted, but the admin was told to repeat the call.
inline const std::string kUnconfirmed = kDirectory + "unconfirmed/";
// + the checksum of a certificate authority that this cluster has had, in decimal: empty
inline const std::string kAuthorities = kDirectory + "authority/";
inline const std::string kIdentity =
    kDirectory + "identity";                               // etcd's id of this catalog. A back-up has an earlier one.
inline const std::string kOrigin = kDirectory + "origin";  // Its first identity. One that 0.2.0 founded has none.
inline const std::string kTokensVoid = kDirectory + "tokens-void";  // Empty. Users' tokens that are older are void.
inline const std::string kFence = kDirectory + "fence";             // record::Fence
inline const std::string kDirector = kDirectory + "director";       // A gateway's name, under a lease.
inline const std::string kRepair = kDirectory + "repair";           // record::Repair

// In decimal, the format that a gateway must know in order to follow the catalog. It lies among the revocations, where
// releases that do not look for it fail to read it. A gateway's first edit raises it, and so stops those of earlier
// releases, which would drop or misread what they do not know. Raise kOwnFormat with any new field or key.
inline const std::string kFormat = kRevocations + "format";
constexpr int kOwnFormat = 3;

// 0.3.0's marks of an unfinished recovery. A gateway that starts turns them into kRecovering.
inline const std::string kUnsure = kDirectory + "unsure", kForgetful = kDirectory + "forgetful";
inline const std::string kUnheard = kDirectory + "unheard";  // record::Unheard

// Each of these is followed by "DATASET/TIMESTEP/", and the first two by a page's number.
// Without a number, the first is the record::Tree of a refined timestep, which is thus read before its pages.
inline const std::string kReplicas = kLive + "homes/";             // record::HomesPage
inline const std::string kSummaries = "dlvr/1/stored/summaries/";  // The bytes of each block's Summary.
inline const std::string kLayouts = "dlvr/1/stored/layout/";       // record::Layout

// + "DATASET/": so many of its first timesteps are ready, or more, in decimal. See ready_marks.h.
inline const std::string kReady = "dlvr/1/stored/ready/";

// Empty. A user's change puts it under a short lease: see gateway/access/timely_edit.h.
inline const std::string kInTime = "dlvr/1/stored/in-time";

// + etcd's id of a catalog: empty. Its members have made it from a back-up, and have set kLost.
inline const std::string kRestored = "dlvr/1/stored/restored/";
// + "ID/TERM", with the same id and a term of Raft: empty. A member has marked its cold start in that term.
inline const std::string kMarked = "dlvr/1/stored/marked/";
// + "ID/ERA": empty. The cold start that began this era of terms is marked. See recovering.h.
inline const std::string kEras = "dlvr/1/stored/era/";

struct Page {
  TimestepKey of;
  uint32_t number = 0;
};

std::string of(const std::string& table, DatasetId dataset);
std::string of(const std::string& table, const TimestepKey& timestep);
std::string of(const std::string& table, const Page& page);

std::optional<DatasetId> parse_dataset(const std::string& table, const std::string& key);
// Only if nothing follows it.
std::optional<TimestepKey> parse_timestep(const std::string& table, const std::string& key);
std::optional<Page> parse_page(const std::string& table, const std::string& key);

}  // namespace dlvr::keys
