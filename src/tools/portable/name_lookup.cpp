// Looks hosts up in /etc/hosts and DNS alone. /etc/nsswitch.conf can name plug-ins that need the machine's own glibc,
// and loading a second glibc into this program would crash it.
#include <nss.h>

namespace {

[[gnu::constructor]] void use_only_built_in_lookups() { __nss_configure_lookup("hosts", "files dns"); }

}  // namespace
