"""dlvr among a machine's other software: the shell's variables, nginx, and the package manager."""

import http.client
import os
import re
import subprocess
import sys
from pathlib import Path

from harness import DLVR, etcdctl, wait_for
from test_deploy import Site, site  # noqa: F401

ROOT = Path(__file__).parents[2]


def test_etcd_takes_no_orders_from_the_shell(start_cluster, tmp_path, monkeypatch):
    """etcd never uses a proxy on loopback, so its environment is read instead."""
    proxies = dict.fromkeys(["https_proxy", "HTTPS_PROXY", "http_proxy", "ALL_PROXY"], "http://127.0.0.1:1")
    orders = {"ETCD_NAME": "other", "ETCD_WAL_DIR": str(tmp_path / "wal"), "ETCDCTL_API": "2"}
    with monkeypatch.context() as shell:
        for name, value in {**proxies, **orders, "ETCD_ELECTION_TIMEOUT": "1500"}.items():
            shell.setenv(name, value)
        cluster = start_cluster(holders=3)
        cluster.back_up(tmp_path / "catalog.db")
    for member in cluster.catalog:
        wait_for(lambda member=member: etcdctl(member, "get", "any").returncode == 0, "the member")
        names = {entry.partition("=")[0] for entry in Path(f"/proc/{member.pid}/environ").read_text().split("\0")}
        assert "ETCD_ELECTION_TIMEOUT" in names and not names & {*proxies, *orders}
    assert not (tmp_path / "wal").exists()


def test_the_manuals_nginx_recipe_reaches_a_gateway_by_its_address(site: Site):  # noqa: F811
    lines = [site.line(0, "gateway"), *(site.line(n, role) for n in range(3) for role in ("catalog", "holder"))]
    site.hosts.write_text("".join(lines))
    site.keys("init", "--hosts", site.hosts)
    for number in range(3):
        site.install(site.host(number))
    site.load()

    recipe = re.search(r"```nginx\n(.*?)```", (ROOT / "docs/viewer.md").read_text(), re.S)[1]
    folders = "".join(f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    server = f"server {{ listen {site.host(9)}:7480; {recipe.replace('GATEWAY', site.host(0))} }}"
    config = f"daemon off; master_process off; pid pid; events {{}} http {{ access_log off; {folders} {server} }}"
    (site.secrets / "nginx.conf").write_text(config)
    command = "/usr/sbin/nginx", "-p", site.secrets, "-c", site.secrets / "nginx.conf", "-e", "stderr"
    with subprocess.Popen(command) as nginx:
        try:
            wait_for((site.secrets / "pid").exists, "nginx")
            link = http.client.HTTPConnection(site.host(9), 7480)
            token = (site.secrets / "admin-token").read_text().strip()
            link.request("GET", "/dlvr/v1/datasets/nova", headers={"Authorization": f"Bearer {token}"})
            assert link.getresponse().status == 200
        finally:
            nginx.kill()


def test_what_is_installed_includes_the_python_client(tmp_path):
    """The .deb holds what `cmake --install` gives."""
    subprocess.run(["cmake", "--install", DLVR.parents[1], "--prefix", tmp_path], check=True)
    folder = tmp_path / "lib/python3/dist-packages"
    sources = {file.relative_to(ROOT / "python") for file in (ROOT / "python/dlvr").rglob("*.py")}
    assert {file.relative_to(folder) for file in folder.rglob("*.py*")} == sources
    plain = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    subprocess.run([sys.executable, "-m", "dlvr", "slice", "--help"], cwd=folder, env=plain, check=True)
