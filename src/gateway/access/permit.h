#pragma once

#include <functional>
#include <optional>
#include <stop_token>
#include <string>

#include "catalog/records/catalog.h"
#include "common/net/stoppable_calls.h"

namespace dlvr {

// What a call was to change is newer than what its caller has seen.
struct Outdated : Fault {
  explicit Outdated(Revision revision)
      : Fault(FaultKind::conflict, "outdated", "it has been changed or made anew meanwhile, and is left as it is now"),
        revision(revision) {}

  Revision revision;  // The catalog's, now.
};

// What a token is shown for. After a restore, calls wait until the holders have said what was revoked, but for the
// admin's rescue of the cluster. A frame's unknown token waits for no silent catalog.
enum class CallKind { frame, read, change, rescue };
// Until when a frame's token may be looked for. It has to read the request, so it is asked only if the catalog is slow.
using FindDeadline = std::function<Async<Time>()>;

// How a caller narrows a call that changes what a name stands for.
struct Terms {
  std::optional<Revision> as_of;
  std::optional<DatasetId> dataset;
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

  void narrow(Terms terms) { terms_ = std::move(terms); }
  const Terms& terms() const { return terms_; }
  // The same as require(), for a change to this key of the directory.
  void require_for(const std::string& key, const Directory& directory) const {
    require();
    const Revision changed = directory.last_change_of(key);
    if (terms_.as_of && changed > *terms_.as_of) throw Outdated(std::max(changed, directory.edition));
  }

 private:
  User user_;
  std::string hash_, token_hash_;
  const Catalog* catalog_ = nullptr;
  Terms terms_;
};

}  // namespace dlvr
