#pragma once

#include <string_view>

namespace dlvr {

// Lies in each machine's folder, beside a folder for each of its roles. Those take the place of kRolesMark.
constexpr std::string_view kRolesMark = "@ROLES@", kHostMark = "@HOST@", kDefaultsMark = "@DEFAULTS@",
                           kAuthoritiesMark = "@AUTHORITIES@";
constexpr std::string_view kInstallScript = R"script(#!/bin/sh
# Installs this machine's nodes of dlvr, and starts or restarts them. Run it as root. It never touches their data.
set -eu
cd "$(dirname "$0")"
export DEBIAN_FRONTEND=noninteractive
roles="@ROLES@" # An earlier copy may have left the folders of others.
has() { echo "$roles" | grep -qw "$1"; }
data_dir_in() { sed -nE "s/^\s*data_dir\s*=\s*('([^']*)'|\"([^\"\\\\]*)\")\s*(#.*)?\$/\2\3/p" "$1/node.toml"; }
has_files() { [ -d "$1" ] && [ -n "$(ls -A -I lost+found "$1")" ]; }
last_write_in() { find "$1/" -name lost+found -prune -o -type f -printf '%Ts\n' | sort -n | tail -n 1; }
is_as_new_as() { written=$(last_write_in "$1") other=$(last_write_in "$2"); [ "${written:-0}" -ge "${other:-0}" ]; }
is_of_this_site() { sha256sum "$1"/keys/*-ca.pem | grep -qF "@AUTHORITIES@"; }
has_data_of() { case $1 in holder) [ -f "$2/identity" ] ;; gateway) [ -d "$2/seen-1" ] ;; *) [ -d "$2/etcd/member" ] ;; esac }
defaults() {
  cat <<'END'
@DEFAULTS@
END
}

# The machine that made the site may not have known this one's name. Its own /etc/hosts often gives it 127.0.1.1.
host="@HOST@"
if ! getent ahostsv4 "$host" | grep -qv '^127\.' && getent ahostsv6 "$host" | grep -qv '^::'; then
  for role in $roles; do sed -i -E '/^(http_)?listen = /s/0\.0\.0\.0:/[::]:/' "$role/node.toml"; done
fi

for role in $roles; do
  target="${DESTDIR:-}/etc/dlvr/$role"
  [ -f "$target/node.toml" ] || continue
  on_purpose="If you mean it, delete $target/node.toml. Then install again."
  # Lists, such as those of revoked names and of addresses, rightly change with the keys. Defaults are left out.
  dropped=$(grep -E '^\s*[a-z_.]+\s*=\s*[^[ ]' "$target/node.toml" | grep -vxFf "$role/node.toml" |
    grep -vxF "$(defaults)" || true)
  if [ -n "$dropped" ] && ! is_of_this_site "$target"; then
    printf 'Nothing is installed: these keys are of a new site, and lack settings of this %s:\n%s\n' \
      "$role" "$dropped" >&2
    echo "Put them in the site's shared.toml or the list of hosts, and renew. $on_purpose" >&2
    exit 1
  fi
  old=$(data_dir_in "$target") new=$(data_dir_in "$role")
  if [ "$old" != "$new" ] && [ "$old" = "${old#/}" ]; then
    echo "Nothing is installed: $target/node.toml does not show where this $role's data is." >&2
    echo "Write it there as data_dir = '/absolute/path'. $on_purpose" >&2
    exit 1
  fi
  if has_files "$old" && ! [ "$old" -ef "$new" ] && ! { has_data_of "$role" "$new" && is_as_new_as "$new" "$old"; }; then
    echo "Nothing is installed: this $role's data is in $old, but its data_dir would become" >&2
    echo "$new. Stop it and move the data, or set data_dir back and renew. $on_purpose" >&2
    exit 1
  fi
done

# A token that was put there by hand may have replaced the site's because that was stolen.
token="${DESTDIR:-}/etc/dlvr/gateway/keys/admin-token"
if has gateway && [ -f "$token" ] && [ "$(cat "$token")" != "$(cat gateway/keys/admin-token)" ] &&
  ! cmp -s "$token" "$token.installed"; then
  echo "Nothing is installed: this gateway's admin token is not the site's. To keep it, copy $token" >&2
  echo "to the site's admin-token, and renew. To replace it for good, delete it. Then install again." >&2
  exit 1
fi
if [ -f dlvr.deb ]; then
  apt-get update
  apt-get install -y --no-install-recommends ./dlvr.deb
fi
if has catalog && ! dpkg -s etcd-server etcd-client >/dev/null 2>&1; then
  apt-get install -y etcd-server etcd-client
  systemctl disable --now etcd # dlvr runs etcd itself.
fi
for role in catalog gateway holder; do
  target="${DESTDIR:-}/etc/dlvr/$role"
  if ! has "$role"; then
    # The list may have this machine's other roles under another of its names.
    if grep -sqE "(^advertise = .|cat[0-9]+=)\[?$host\]?:" "$target/node.toml"; then
      echo "This machine is no longer listed as a $role, so that is stopped. Its data stays."
      systemctl disable --now "dlvr@$role"
    fi
    continue
  fi
  mkdir -p "$target"
  cp -R "$role/." "$target"
  [ "$role" != gateway ] || cp "$token" "$token.installed"
  chown -R dlvr: "$target"
  chmod -R go= "$target"
  # A node that started before its disk was mounted would write under the mount.
  data_dir=$(data_dir_in "$target")
  unit="${DESTDIR:-}/etc/systemd/system/dlvr@$role.service.d"
  mkdir -p "$unit"
  printf '[Unit]\nRequiresMountsFor="%s"\n' "$data_dir" >"$unit/dlvr-mounts.conf"
  # The unit itself makes only the default folder, and lets the node write nowhere else.
  if [ "$data_dir" != "/var/lib/dlvr/$role" ]; then
    [ -d "$data_dir" ] || install -d -m 700 "$data_dir"
    chown dlvr: "$data_dir"
    printf '[Service]\nReadWritePaths="%s"\n' "$data_dir" >>"$unit/dlvr-mounts.conf"
    case "$data_dir" in /home/*) echo ProtectHome=read-only >>"$unit/dlvr-mounts.conf" ;; esac
  fi
  systemctl enable "dlvr@$role"
  systemctl restart "dlvr@$role"
done
)script";

}  // namespace dlvr
