#include "tools/launch/keyring.h"

#include "common/base/fault.h"
#include "common/base/text_file.h"
#include "common/node/token_hash.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

constexpr const char* kFormerAuthorities = "former-authorities";

Authority create_authority(const fs::path& dir, const std::string& name, const std::string& comment = "") {
  Authority authority = Authority::create("dlvr " + name, comment);
  write_private_text(dir / (name + ".key"), authority.key);
  write_private_text(dir / (name + ".pem"), authority.certificate);  // Last, so that an interrupted run is repeated.
  return authority;
}

Authority open_authority(const fs::path& dir, const std::string& name) {
  return {read_text(dir / (name + ".pem")), read_text(dir / (name + ".key"))};
}

}  // namespace

Keyring Keyring::create(const fs::path& dir) {
  if (fs::exists(dir / "cluster-ca.key") || fs::exists(dir / "catalog-ca.key")) {
    throw Fault(FaultKind::conflict, "exists", dir.string() + " has keys already");
  }
  create_authority(dir, "cluster-ca");
  create_authority(dir, "catalog-ca");
  return Keyring(dir);
}

Keyring::Keyring(fs::path dir)
    : dir_(std::move(dir)),
      cluster_(open_authority(dir_, "cluster-ca")),
      catalog_(open_authority(dir_, "catalog-ca")) {}

void Keyring::replace_catalog_authority(const std::string& terms) {
  write_private_text(dir_ / kFormerAuthorities, former_hashes() + hash_of_token(catalog_.certificate) + "\n");
  catalog_ = create_authority(dir_, "catalog-ca", terms);
  sync_folder(dir_);
}

std::string Keyring::former_hashes() const {
  return fs::exists(dir_ / kFormerAuthorities) ? read_text(dir_ / kFormerAuthorities) : "";
}

std::string Keyring::authority_hashes() const {
  return former_hashes() + hash_of_token(catalog_.certificate) + "\n" + hash_of_token(cluster_.certificate);
}

bool Keyring::has_replaced(const fs::path& keys_dir) const {
  const fs::path authority = CredentialFiles::of_catalog(keys_dir).authority;
  return fs::exists(authority) && read_text(authority) != catalog_.certificate;
}

int64_t Keyring::expiry_of(const fs::path& keys_dir) {
  const fs::path cluster = CredentialFiles::of_cluster(keys_dir).certificate;
  return certificate_expiry(
      read_text(fs::exists(cluster) ? cluster : CredentialFiles::of_catalog(keys_dir).certificate));
}

void Keyring::issue(const Identity& identity, const std::vector<std::string>& hosts, const fs::path& keys_dir) const {
  // Without hosts, a holder cannot pose as an HTTPS server to users who trust the authority.
  if (identity.role == Role::holder) return CredentialFiles::of_cluster(keys_dir).save(cluster_.issue(identity));
  if (identity.role == Role::gateway) {
    std::vector<std::string> with_tunnels = hosts;
    with_tunnels.emplace_back("localhost");
    CredentialFiles::of_cluster(keys_dir).save(cluster_.issue(identity, with_tunnels));
  }
  CredentialFiles::of_catalog(keys_dir).save(catalog_.issue(identity, hosts));
}

}  // namespace dlvr
