#pragma once

#include <string_view>

namespace dlvr {

// Lies in each machine's folder, beside a folder for each of its roles.
constexpr std::string_view kInstallScript = R"script(#!/bin/sh
# Installs this machine's nodes of dlvr, and starts or restarts them. Run it as root. It never touches their data.
set -eu
cd "$(dirname "$0")"
export DEBIAN_FRONTEND=noninteractive

if [ -f dlvr.deb ]; then
  apt-get update
  apt-get install -y ./dlvr.deb
fi
if [ -d catalog ] && ! dpkg -s etcd-server etcd-client >/dev/null 2>&1; then
  apt-get install -y etcd-server etcd-client
  systemctl disable --now etcd # dlvr runs etcd itself.
fi
for role in catalog gateway holder; do
  [ -d "$role" ] || continue
  target="${DESTDIR:-}/etc/dlvr/$role"
  mkdir -p "$target"
  cp -R "$role/." "$target"
  chown -R dlvr: "$target"
  chmod -R go= "$target"
  # A node that started before its disk was mounted would write under the mount.
  data_dir=$(sed -n 's/^data_dir = .\(.*\).$/\1/p' "$target/node.toml")
  unit="${DESTDIR:-}/etc/systemd/system/dlvr@$role.service.d"
  mkdir -p "$unit"
  printf '[Unit]\nRequiresMountsFor="%s"\n' "$data_dir" >"$unit/dlvr-mounts.conf"
  systemctl enable "dlvr@$role"
  systemctl restart "dlvr@$role"
done
)script";

}  // namespace dlvr
