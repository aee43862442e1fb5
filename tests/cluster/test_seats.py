"""etcd has one seat for each of the catalog's members, however they have been moved."""

from __future__ import annotations

import json
import shutil
import socket
import subprocess
from pathlib import Path

import pytest

from catalog_records import has_started
from harness import Node, StartCluster, dlvr, etcdctl, wait_for
from test_catalog import addresses_of, config_elsewhere, first_answer, put, wait_until_whole
from test_deploy import Site, site

__all__ = ["site"]


def urls_in(done: subprocess.CompletedProcess[str]) -> set[str]:
    seats = json.loads(done.stdout)["members"] if done.returncode == 0 else []
    return {seat["peerURLs"][0] for seat in seats}


def seats_of(member: Node) -> set[str]:
    return urls_in(etcdctl(member, "member", "list", "--write-out=json"))


def url_of(member: Node) -> str:
    return "https://{}:{}".format(*addresses_of(member)[1])


def test_a_member_that_missed_a_restore_leaves_no_seat_behind_when_it_moves(start_cluster: StartCluster) -> None:
    """Its old seat has no name. A second member stays down, and keeps its own."""
    cluster = start_cluster(holders=3)
    restored, (down, moved) = cluster.catalog[:3], cluster.catalog[3:]
    put(restored[0], "before")
    cluster.back_up(cluster.dir / "old.db")
    moved.config_file.write_text(config_elsewhere(cluster, moved))
    for member in cluster.catalog:
        member.wipe()
    for member in restored:
        dlvr("restore", "--config", member.config_file, cluster.dir / "old.db")
        member.restart()
    put(restored[0], "after")
    moved.restart()
    wait_for(lambda: has_started(moved), "the moved member to vote")
    assert first_answer(moved) == {"before", "after"}
    assert wait_for(lambda: seats_of(moved), "the seats") == set(map(url_of, cluster.catalog))
    restored[1].kill()
    put(moved, "with two down")
    assert not down.running


def test_a_seat_that_was_left_behind_shows_in_the_status_until_a_member_restarts(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    member, other = cluster.catalog[:2]
    with socket.socket() as silent:
        silent.bind(("127.0.0.1", 0))
        url = f"https://127.0.0.1:{silent.getsockname()[1]}"
        add = "member", "add", "former", f"--peer-urls={url}"
        wait_for(lambda: etcdctl(other, *add) and url in seats_of(other), "the seat")
        wait_for(lambda: "5 of 6 members vote" in cluster.run("status", check=False).stdout, "the status to show it")
        member.restart()
        wait_for(lambda: "5 of 5 members vote" in cluster.run("status", check=False).stdout, "the seat to go")
    wait_until_whole(cluster, set())
    assert wait_for(lambda: seats_of(member), "the seats") == set(map(url_of, cluster.catalog))


def test_a_member_starts_though_it_cannot_note_its_certificate(start_cluster: StartCluster) -> None:
    """A folder in the note's place stands in for a full disk."""
    cluster = start_cluster(holders=3)
    member = cluster.catalog[0]
    member.kill()
    (note := member.dir / "etcd/last-certificate.pem").unlink()
    note.mkdir()
    member.restart()
    wait_until_whole(cluster, set())
    assert note.is_dir()


def wait_until_they_vote(site: Site, members: list[int]) -> None:
    def votes(number: int) -> bool:
        config = site.config(number, "catalog")
        if site.running[config].poll() is not None:
            site.start(config)  # As systemd would.
        is_etcd = Path(f"/proc/{site.running[config].pid}/comm").read_text() == "etcd\n"
        return is_etcd and site.ask(number, "get", "x").returncode == 0

    wait_for(lambda: sum(map(votes, members)) == len(members), f"machines {members} to vote")


def install(site: Site, verb: str, members: list[int]) -> None:
    site.hosts.write_text("".join(site.line(n, "catalog") for n in members) + site.line(9, "gateway"))
    site.keys(verb, "--hosts", site.hosts)
    for number in members:
        site.install(site.host(number))
    wait_until_they_vote(site, members)


def switch_off(site: Site, number: int) -> None:
    site.stop(site.config(number, "catalog"))


def start_in_vain(site: Site, capfd: pytest.CaptureFixture[str], number: int) -> None:
    capfd.readouterr()
    site.start(site.config(number, "catalog"))
    wait_for(lambda: "another authority" in capfd.readouterr().err, "the old machine to be turned away", pause_s=0.5)
    keys = site.config(number, "catalog").with_name("keys")
    as_it = f"--cert={keys}/catalog.pem", f"--key={keys}/catalog.key", "--command-timeout=2s"
    assert site.ask(1, *as_it, "member", "list").returncode != 0


def expect_seats(site: Site, members: list[int]) -> None:
    seats = wait_for(lambda: urls_in(site.ask(members[0], "member", "list")), "the seats")
    assert seats == {f"https://{site.host(number)}:7421" for number in members}


def test_new_keys_that_rename_the_members_leave_no_seat_behind(site: Site) -> None:
    install(site, "init", [0, 1, 2])
    switch_off(site, 2)
    site.secrets = site.folder / "new-site"
    site.config(0, "catalog").unlink()  # Or `install` would refuse the new name.
    install(site, "init", [3, 1, 0])
    expect_seats(site, [3, 1, 0])


@pytest.mark.parametrize("former", ["emptied", "renewed"])
def test_a_former_machine_does_not_take_the_seat_of_its_restarting_successor(
    site: Site, capfd: pytest.CaptureFixture[str], former: str
) -> None:
    install(site, "init", [0, 1, 2])
    switch_off(site, 0)
    if former == "emptied":
        shutil.rmtree(site.folder / "data/catalog0")
    else:
        site.keys("renew", "--hosts", site.hosts)
        shutil.copytree(
            site.secrets / "machines" / site.host(0) / "catalog", site.config(0, "catalog").parent, dirs_exist_ok=True
        )
    install(site, "renew", [3, 1, 2])
    switch_off(site, 3)
    start_in_vain(site, capfd, 0)
    site.start(site.config(3, "catalog"))
    wait_until_they_vote(site, [3, 1, 2])
    expect_seats(site, [3, 1, 2])
    assert not (site.folder / "data/catalog3/set-aside").exists()


def test_a_former_machine_takes_no_seat_in_a_catalog_that_was_founded_again(
    site: Site, capfd: pytest.CaptureFixture[str]
) -> None:
    install(site, "init", [0, 1, 2])
    for number in range(3):
        switch_off(site, number)
        shutil.rmtree(site.folder / f"data/catalog{number}")
    install(site, "renew", [3, 1, 2])
    switch_off(site, 3)
    start_in_vain(site, capfd, 0)
    expect_seats(site, [1, 2, 3])


@pytest.mark.parametrize("restored", [[3, 1, 2], [1, 2]], ids=["restored too", "joins afresh"])
def test_a_former_machine_takes_no_restored_seat_before_or_after_its_member_has_run(
    site: Site, capfd: pytest.CaptureFixture[str], restored: list[int]
) -> None:
    install(site, "init", [0, 1, 2])
    dlvr("backup", "--config", site.config(0, "catalog"), site.folder / "old.db")
    switch_off(site, 0)
    install(site, "renew", [3, 1, 2])
    for number in range(4):
        switch_off(site, number)
        shutil.rmtree(site.folder / f"data/catalog{number}")
    for number in restored:
        dlvr("restore", "--config", site.config(number, "catalog"), site.folder / "old.db")
    for running in [1, 2], [3, 1, 2]:
        wait_until_they_vote(site, running)
        switch_off(site, 3)
        start_in_vain(site, capfd, 0)
        expect_seats(site, [1, 2, 3])
