#pragma once

#include <functional>
#include <optional>
#include <stop_token>
#include <string>

#include "catalog/records/catalog.h"
#include "catalog/records/keys.h"
#include "common/net/stoppable_calls.h"
#include "common/protocol/outdated.h"

namespace dlvr {

// What a token is shown for. After a restore, calls wait until the holders have said what was revoked, but for the
// admin's rescue of the cluster. A frame's unknown token waits for no silent catalog.
enum class CallKind { frame, read, change, rescue };
// Until when a frame's token may be looked for. It has to read the request, so it is asked only if the catalog is slow.
using FindDeadline = std::function<Async<Time>()>;

// How a caller narrows a call that changes what a name stands for.
struct Terms {
  std::optional<Revision> as_of;
  std::optional<DatasetId> dataset;
  bool is_pinned() const { return as_of || dataset; }
  std::function<bool()> is_given_up;

  // For uploads.
  std::stop_token stop;             // The call has been refused.
  std::function<void()> on_commit;  // Its blocks are about to be sent to the catalog.
  // Held while its voxels go to them, for which the gateway sends so many bytes.
  std::function<Async<std::shared_ptr<const void>>(size_t bytes)> turn_with_holders;
};

// What a token lets a call do. A call checks it again after each wait that its caller can prolong, and before each
// change, so that revoking the token ends what it had begun.
class Permit {
 public:
  // For what a gateway does of its own accord.
  static Permit of_cluster() { return of_admin("", nullptr); }
  // The cluster's own token, until it is replaced.
  static Permit of_admin(std::string hash, const Catalog* catalog) {
    return {{"", Rights::admin}, std::move(hash), catalog};
  }

  Permit() = default;
  Permit(User user, std::string hash, const Catalog* catalog)
      : user_(std::move(user)),
        hash_(std::move(hash)),
        token_hash_(user_.name.empty() ? "" : hash_),
        catalog_(catalog) {}

  const User& user() const { return user_; }
  const std::string& hash() const { return hash_; }
  // The same, but empty for the cluster's own token, which has no user's limits.
  const std::string& token_hash() const { return token_hash_; }

  // As far as this gateway knows.
  bool is_revoked() const {
    if (catalog_ == nullptr) return false;
    const Directory& directory = catalog_->directory();
    return token_hash_.empty() ? directory.lost_tokens.contains(hash_) : !directory.users.contains(hash_);
  }
  static Fault revoked() { return {FaultKind::unauthenticated, "bad_token", "this token has been revoked"}; }
  void require() const {
    if (is_revoked()) throw revoked();
    require_not_stopped(terms_.stop);
    if (terms_.is_given_up && terms_.is_given_up()) {
      throw Fault(FaultKind::bad_input, "hung_up", "the caller has closed its connection, so the call is dropped");
    }
  }

  Terms& terms() { return terms_; }
  const Terms& terms() const { return terms_; }
  // The same as require(), for a change to this key of the directory.
  void require_for(const std::string& key, const Directory& directory) const {
    require();
    require_seen(directory.last_change_of(key), directory);
  }
  // The same, for a change within the dataset that has this name, or is to get it. Its growth does not count.
  void require_for_dataset(const std::string& name) const {
    require();
    if (!terms_.as_of) return;
    const Directory& directory = catalog_->directory();
    const auto found = directory.datasets.find(name);
    const bool is_free = found == directory.datasets.end();
    require_seen(is_free ? directory.last_change_of(keys::kDatasets + name) : found->second->created, directory);
  }

 private:
  void require_seen(Revision change, const Directory& directory) const {
    if (terms_.as_of && change > *terms_.as_of) throw Outdated(std::max(change, directory.edition));
  }

  User user_;
  std::string hash_, token_hash_;
  const Catalog* catalog_ = nullptr;
  Terms terms_;
};

}  // namespace dlvr
