// The machine's own settings can name plug-ins, which need its own glibc. Loading a second glibc into this program
// would crash it.
#include <nss.h>
#include <openssl/crypto.h>

namespace {

[[gnu::constructor]] void use_only_what_is_built_in() {
  __nss_configure_lookup("hosts", "files dns");
  OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);
}

}  // namespace
