"""The catalog's five members, killed, wiped, rolled back and restored."""

from __future__ import annotations

import contextlib
import copy
import itertools
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from catalog_records import has_started, leads
from distance import far_from
from harness import DLVR, Cluster, Node, StartCluster, dlvr, etcdctl, pause_together, wait_for
from loopback_server import serving


@pytest.fixture
def cluster(start_cluster: StartCluster) -> Cluster:
    return start_cluster(holders=3)


def put(member: Node, key: str) -> None:
    wait_for(lambda: etcdctl(member, "put", f"test/{key}", "1").returncode == 0, f"{member} to take a write")


def keys_in(done: subprocess.CompletedProcess[str]) -> set[str]:
    return {key.removeprefix("test/") for key in done.stdout.split()}


def first_answer(member: Node) -> set[str]:
    """The keys in the first answer that the member gives."""

    def ask() -> subprocess.CompletedProcess[str] | None:
        done = etcdctl(member, "get", "--prefix", "--keys-only", "test/")
        return done if done.returncode == 0 else None

    return keys_in(wait_for(ask, f"{member} to answer"))


def voters(member: Node) -> dict[str, int]:
    done = etcdctl(member, "member", "list", "--write-out=json")
    seats = json.loads(done.stdout)["members"] if done.returncode == 0 else []
    return {seat["name"]: seat["ID"] for seat in seats if "name" in seat and not seat.get("isLearner")}


def set_aside(member: Node) -> list[Path]:
    return list(member.dir.glob("set-aside/*/member"))


def addresses_of(member: Node) -> list[tuple[str, int]]:
    peer = next(peer for peer in member.config["catalog"]["peers"] if peer.startswith(member.id + "="))
    return [("127.0.0.1", int(address.rpartition(":")[2])) for address in (member.config["listen"], peer)]


def wait_for_five_voters(cluster: Cluster) -> None:
    wait_for(lambda: all(Path(f"/proc/{m.pid}/comm").read_text() == "etcd\n" for m in cluster.catalog), "five etcds")
    wait_for(lambda: len(voters(cluster.catalog[0])) == 5, "five voters")


def wait_until_whole(cluster: Cluster, keys: set[str]) -> None:
    for member in cluster.catalog:
        assert first_answer(member) == keys
    wait_for_five_voters(cluster)


@pytest.mark.parametrize("loss", ["wipe", "roll_back"])
def test_two_members_that_lost_data_are_replaced(cluster: Cluster, loss: str) -> None:
    losers, others = cluster.catalog[:2], cluster.catalog[2:]
    for member in losers:
        member.snapshot()
    put(others[0], "before")
    old_ids = voters(others[0])
    for member in losers:
        getattr(member, loss)()
    put(others[0], "during")
    for member in losers:
        member.restart()
    wait_until_whole(cluster, {"before", "during"})

    new_ids = voters(others[0])
    assert [name for name in sorted(new_ids) if new_ids[name] != old_ids[name]] == [member.id for member in losers]
    for member in others[:2]:
        member.kill()
    put(losers[0], "after")
    assert first_answer(losers[1]) == {"before", "during", "after"}


def test_no_acknowledged_write_is_lost_while_pairs_of_members_keep_failing(cluster: Cluster) -> None:
    chance, stop = random.Random(1), threading.Event()

    def write(member: Node) -> set[str]:
        keys = (f"{member}-{n}" for n in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()))
        return {key for key in keys if etcdctl(member, "put", f"test/{key}", "1").returncode == 0}

    for member in cluster.catalog:
        member.snapshot()
    with ThreadPoolExecutor(5) as pool:
        writers = [pool.submit(write, member) for member in cluster.catalog]
        try:
            for _ in range(4):
                pair = chance.sample(cluster.catalog, 2)
                for _ in range(2):  # The second blow lands in the middle of rejoining.
                    for member in pair:
                        chance.choice([member.kill, member.wipe, member.roll_back])()
                        member.restart()
                    time.sleep(chance.uniform(0.1, 1))
                wait_for_five_voters(cluster)
        finally:
            stop.set()
    acknowledged = set.union(*(writer.result() for writer in writers))
    assert len(acknowledged) > 10
    for member in cluster.catalog:
        assert acknowledged <= first_answer(member)


def test_a_member_waits_for_its_last_learner_to_let_go_of_the_port(cluster: Cluster) -> None:
    member = cluster.catalog[0]
    member.kill()
    port = int(member.config["catalog"]["peers"][0].rpartition(":")[2])
    with socket.create_server(("127.0.0.1", port)):
        member.restart()
        wait_for(lambda: "cannot listen" in member.log.read_text(), "the member to find its port taken")
    put(member, "after")


def test_a_learner_that_died_does_not_keep_others_out(cluster: Cluster) -> None:
    lost, returning, other = cluster.catalog[:3]
    lost.kill()
    seat = f"{voters(other)[lost.id]:x}"
    wait_for(lambda: etcdctl(other, "member", "remove", seat) and lost.id not in voters(other), "the removal")
    address = lost.config["catalog"]["peers"][0].partition("=")[2]
    add = "member", "add", lost.id, "--learner", f"--peer-urls=https://{address}"
    wait_for(lambda: etcdctl(other, *add) and address in etcdctl(other, "member", "list").stdout, "the learner")
    returning.restart()
    put(returning, "after")


def test_the_whole_cluster_comes_back_after_being_killed_at_once(cluster: Cluster) -> None:
    dataset = {"shape": [16, 16, 16], "block": 16, "timesteps": 1}
    assert cluster.call("PUT", "/v1/datasets/kept", dataset).status < 300
    put(cluster.catalog[0], "before")
    pause_together(cluster.nodes)
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.restart()
    wait_until_whole(cluster, {"before"})
    cluster.wait_until_serving()
    assert cluster.call("GET", "/v1/datasets/kept").status == 200


def write_that_two_miss_and_two_can_forget(witness: Node, others: list[Node]) -> None:
    for member in others[:2]:
        member.snapshot()
    for member in others[2:]:
        member.kill()
    put(witness, "rare")


@pytest.mark.parametrize("delay", ["late", "slow_to_open"])
def test_a_write_that_one_disk_alone_still_has_survives_a_cold_start(cluster: Cluster, delay: str) -> None:
    """Two members miss a write, and two more forget it. Those four could outvote the fifth, which comes last."""
    witness, *others = cluster.catalog
    write_that_two_miss_and_two_can_forget(witness, others)
    witness.kill()
    for member in others[:2]:
        member.roll_back()
    # A slow member's ports are open, as etcd's are while it reads its files.
    ports = [socket.create_server(address) for address in addresses_of(witness) if delay != "late"]
    for member in others:
        member.restart()
    wait_for(lambda: "waiting for a quorum" in others[0].log.read_text(), "ten seconds of waiting")
    assert all(etcdctl(member, "get", "test/rare").returncode != 0 for member in others[1:3])
    for port in ports:
        port.close()
    witness.restart()
    wait_until_whole(cluster, {"rare"})
    assert not set_aside(witness)


def test_old_images_that_look_intact_do_not_outvote_the_one_disk_that_has_a_write(cluster: Cluster) -> None:
    witness, *others = cluster.catalog
    write_that_two_miss_and_two_can_forget(witness, others)
    etcdctl(witness, "endpoint", "hashkv")  # By now etcd may have written its database, or only its log.
    witness.kill()
    for member in others[:2]:
        member.roll_back()
        dlvr("catalog", "--config", member.config_file, "--trust-disk")
    for member in others:
        member.restart()
    assert etcdctl(others[0], "get", "test/rare").returncode != 0
    pause_together(others)  # Their wait for it then does not depend on how fast a process starts.
    witness.restart()
    wait_for(lambda: socket.create_connection(addresses_of(witness)[1]), "the witness to answer").close()
    for member in others:
        member.resume()
    wait_until_whole(cluster, {"rare"})


def etcd_that_opens_slowly(member: Node, folder: Path) -> dict[str, str]:
    """An environment in which the member's first etcd has its ports open for 15 s before it reads its files."""
    (folder / "etcd").write_text(
        f"#!{sys.executable}\n"
        "import os, socket, sys, time\n"
        f"if '--version' in sys.argv: os.execv({shutil.which('etcd')!r}, sys.argv)\n"
        "os.remove(__file__)\n"
        f"ports = [socket.create_server(address) for address in {addresses_of(member)}]\n"
        "time.sleep(15)\n"
        "os.execvp('etcd', sys.argv)\n"
    )
    (folder / "etcd").chmod(0o700)
    return {"PATH": f"{folder}:{os.environ['PATH']}"}


@pytest.mark.parametrize("trouble", ["none", "slow_to_open", "slow_and_unasked", "one_absent"])
def test_old_images_do_not_outvote_a_write_that_is_only_in_a_log(
    cluster: Cluster, tmp_path: Path, trouble: str
) -> None:
    witness, *others = cluster.catalog
    witness.restart({"ETCD_BACKEND_BATCH_INTERVAL": "1h"})
    wait_for_five_voters(cluster)
    put(others[0], "before")
    write_that_two_miss_and_two_can_forget(witness, others)
    witness.kill()
    for member in others[:2]:
        member.roll_back()
        dlvr("catalog", "--config", member.config_file, "--trust-disk")
    for member in others if trouble == "slow_and_unasked" else []:  # As if it became etcd before their questions came.
        peer_port = "{}:{}".format(*addresses_of(witness)[1])
        member.config_file.write_text(member.config_file.read_text().replace(peer_port, "127.0.0.1:1"))
    witness.restart(etcd_that_opens_slowly(witness, tmp_path) if trouble.startswith("slow") else None)
    present = others[:3] if trouble == "one_absent" else others
    for member in present:
        member.restart()
    for member in *present, witness:
        assert "rare" in first_answer(member)
    assert not set_aside(witness)


def test_a_restart_costs_no_redundancy(cluster: Cluster) -> None:
    first, restarted, second, *others = cluster.catalog
    put(first, "before")
    seats = voters(first)
    first.wipe()
    restarted.restart({"ETCDCTL_ENDPOINTS": "https://127.0.0.1:1"})
    second.wipe()
    put(restarted, "after")
    assert voters(others[0]) == seats
    assert not set_aside(restarted)
    first.restart({"ETCDCTL_ENDPOINTS": "https://127.0.0.1:1"})
    second.restart()
    wait_until_whole(cluster, {"before", "after"})


def test_a_power_cut_leaves_every_member_its_seat_and_its_disk(cluster: Cluster) -> None:
    put(cluster.catalog[0], "before")
    seats = voters(cluster.catalog[0])
    for member in cluster.catalog:
        member.kill()
    for member in cluster.catalog:
        member.restart()
    wait_until_whole(cluster, {"before"})
    assert voters(cluster.catalog[0]) == seats
    assert not any(map(set_aside, cluster.catalog))


def test_a_distant_member_with_an_old_disk_catches_up_before_it_votes(cluster: Cluster) -> None:
    member, *others = cluster.catalog
    member.snapshot()
    put(member, "before")
    old_seat = voters(member)[member.id]
    member.roll_back()
    with contextlib.ExitStack() as relays:
        for other in others:
            far = relays.enter_context(far_from(other.config["listen"], round_trip_s=0.3))
            member.config_file.write_text(member.config_file.read_text().replace(other.config["listen"], far))
        member.restart()
        wait_until_whole(cluster, {"before"})
    assert voters(member)[member.id] != old_seat


def overwrite_in_place(old: Path, member: Node) -> None:
    shutil.copytree(old, member.dir, dirs_exist_ok=True)


def replace_what_differs(old: Path, member: Node) -> None:
    """As rsync does."""
    for file in (old / "etcd/member").rglob("*"):
        if file.is_file():
            (member.dir / file.relative_to(old)).unlink()
            shutil.copy2(file, member.dir / file.relative_to(old))


def restore_an_image(old: Path, member: Node) -> None:
    """An image of the whole disk leaves no trace in the files. Only etcd can notice."""
    overwrite_in_place(old, member)
    dlvr("catalog", "--config", member.config_file, "--trust-disk")


def damage_the_log(_old: Path, member: Node) -> None:
    with next(member.dir.glob("etcd/member/wal/*.wal")).open("r+b") as log:
        log.seek(300)
        log.write(b"damage")


def test_an_old_or_damaged_disk_is_set_aside_however_it_got_there(cluster: Cluster, tmp_path: Path) -> None:
    keys = set()
    for harm in overwrite_in_place, replace_what_differs, damage_the_log, restore_an_image:
        member = next(member for member in cluster.catalog if not leads(member))
        before = set_aside(member)
        member.pause()
        old = shutil.copytree(member.dir / "etcd", tmp_path / "old" / "etcd").parent
        member.resume()
        put(member, harm.__name__)
        keys.add(harm.__name__)
        member.kill()
        harm(old, member)
        shutil.rmtree(old)
        member.restart()
        wait_until_whole(cluster, keys)
        assert len(set_aside(member)) == len(before) + 1, harm.__name__


def test_a_member_that_the_others_removed_comes_back_at_its_next_start(cluster: Cluster) -> None:
    member, other = cluster.catalog[:2]
    put(other, "before")
    seat = f"{voters(other)[member.id]:x}"
    wait_for(lambda: etcdctl(other, "member", "remove", seat) and member.id not in voters(other), "the removal")
    member.restart()
    wait_until_whole(cluster, {"before"})
    assert len(set_aside(member)) == 1


def test_a_removed_members_disk_does_not_keep_copied_folders_from_opening(cluster: Cluster) -> None:
    """It is the only intact one, so it is among the best three, but the others refuse its vote."""
    removed, *others = cluster.catalog
    cluster.gateways[0].kill()
    wait_for_five_voters(cluster)
    removed.kill()
    seat = f"{wait_for(lambda: voters(others[0]), 'the seats')[removed.id]:x}"
    wait_for(lambda: etcdctl(others[0], "member", "remove", seat) and len(voters(others[0])) == 4, "the removal")
    put(others[0], "before")
    for member in others:
        assert first_answer(member) == {"before"}
    for member in others:
        member.kill()
        (member.dir / "etcd/stamp").unlink()
    for member in cluster.catalog:
        member.restart()

    def has_rejoined() -> bool:
        if not removed.running:
            removed.restart()  # As systemd does.
        return bool(set_aside(removed))

    wait_for(has_rejoined, "a quorum without the removed member", pause_s=1)
    wait_until_whole(cluster, {"before"})


def config_elsewhere(cluster: Cluster, member: Node) -> str:
    """With the ports of a holder, which is stopped."""
    port_owner, text = cluster.holders[0], member.config_file.read_text()
    for node in *cluster.gateways, port_owner:
        node.kill()
    for (host, port), key in zip(addresses_of(member), ("listen", "status_listen"), strict=True):
        text = text.replace(f"{host}:{port}", port_owner.config[key])
    return text


def test_a_member_that_moves_with_its_disk_is_dialled_at_its_new_address(cluster: Cluster) -> None:
    moved, other = cluster.catalog[:2]
    put(other, "before")
    moved.kill()
    moved.config_file.write_text(config_elsewhere(cluster, moved))
    moved.restart()
    wait_until_whole(cluster, {"before"})
    seats = json.loads(wait_for(lambda: etcdctl(other, "member", "list", "--write-out=json").stdout, "the list"))
    urls = next(seat["peerURLs"] for seat in seats["members"] if seat["name"] == moved.id)
    assert urls == ["https://{}:{}".format(*addresses_of(moved)[1])] and not set_aside(moved)


def test_the_machine_that_a_member_has_left_does_not_take_its_seat_back(cluster: Cluster) -> None:
    old, other = cluster.catalog[:2]
    put(other, "before")
    text = config_elsewhere(cluster, old)
    for key in "data_dir", "pid_file":
        text = text.replace(old.config[key], old.config[key] + "-moved")
    new = copy.copy(old)
    new.config_file, new.log = old.config_file.with_suffix(".moved"), old.log.with_suffix(".moved")
    new.config_file.write_text(text)
    new.command, new._started = [*old.command[:-1], str(new.config_file)], None
    try:
        new.restart()
        wait_for(lambda: "stop that one" in new.log.read_text(), "the new machine to wait for the old one")
        old.kill()
        wait_for(lambda: has_started(new), "the new machine to vote")
        assert first_answer(new) == {"before"}
        seat = wait_for(lambda: voters(other).get(old.id), "its seat")
        new.kill()
        old.restart()
        wait_for(lambda: "empty this data_dir" in old.log.read_text(), "the old machine to give way")
        assert wait_for(lambda: voters(other).get(old.id), "the seat") == seat and not set_aside(old)
    finally:
        new.kill()


def test_a_catalog_opens_after_all_its_folders_were_copied(cluster: Cluster) -> None:
    """As after a move, or an upgrade from 0.2.0. The last two copies are old."""
    cluster.gateways[0].kill()  # Or it may write after the copies are made, and rightly stop serving.
    for member in cluster.catalog[3:]:
        member.snapshot()
    put(cluster.catalog[0], "before")
    for member in cluster.catalog[:3]:
        assert first_answer(member) == {"before"}
        etcdctl(member, "endpoint", "hashkv")
        member.snapshot()
    for member in cluster.catalog:
        member.roll_back()
    cluster.up()
    wait_until_whole(cluster, {"before"})


def test_copied_folders_open_though_the_newest_is_a_learners(cluster: Cluster) -> None:
    """As when 0.2.0 is stopped for the upgrade while a member rejoins."""
    *others, learner = cluster.catalog
    put(others[0], "before")
    seat = f"{voters(others[0])[learner.id]:x}"
    learner.wipe()
    wait_for(lambda: etcdctl(others[0], "member", "remove", seat) and learner.id not in voters(others[0]), "removal")
    config, url = learner.config, f"https://127.0.0.1:{addresses_of(learner)[1][1]}"
    add = "member", "add", learner.id, "--learner", f"--peer-urls={url}"
    wait_for(lambda: etcdctl(others[0], *add) and url in etcdctl(others[0], "member", "list").stdout, "the seat")
    for member in others:
        first_answer(member)  # Each now knows of the seat.
    keys = Path(config["keys_dir"])
    files = {"trusted-ca-file": "catalog-ca.pem", "cert-file": "catalog.pem", "key-file": "catalog.key"}
    command = [
        *("etcd", f"--name={learner.id}", f"--data-dir={learner.dir}/etcd", "--initial-cluster-state=existing"),
        "--initial-cluster=" + ",".join(config["catalog"]["peers"]).replace("=", "=https://"),
        *(f"--{flag}-peer-urls={url}" for flag in ("listen", "initial-advertise")),
        *(f"--{flag}-client-urls=https://{config['listen']}" for flag in ("listen", "advertise")),
        *(f"--{side}{flag}={keys / file}" for side in ("", "peer-") for flag, file in files.items()),
    ]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as etcd:
        try:
            for node in cluster.gateways:
                node.kill()
            put(others[0], "last")
            wait_for(lambda: etcdctl(learner, "get", "--consistency=s", "test/last").stdout, "it to catch up")
        finally:
            for member in others:
                member.kill()
            etcd.kill()
    for member in others:
        (member.dir / "etcd/stamp").unlink()
    for member in cluster.catalog:
        member.restart()
    wait_until_whole(cluster, {"before", "last"})


def test_only_five_empty_members_found_a_new_catalog(cluster: Cluster) -> None:
    def identity() -> int:
        return int(json.loads(etcdctl(last, "get", "x", "--write-out=json").stdout)["header"]["cluster_id"])

    *others, last = cluster.catalog
    put(last, "before")
    old = identity()
    for member in cluster.catalog:
        member.wipe()
    for member in others:
        member.restart()
    assert etcdctl(others[0], "get", "x").returncode != 0
    assert not any((member.dir / "etcd").exists() for member in others)
    last.restart()
    wait_until_whole(cluster, set())
    assert identity() != old


def test_a_cold_start_goes_on_without_two_members(cluster: Cluster) -> None:
    put(cluster.catalog[0], "before")
    for member in cluster.catalog:
        member.kill()
    for member in cluster.catalog[2:]:
        member.restart()
    assert first_answer(cluster.catalog[2]) == {"before"}


def test_a_backup_and_a_restore_name_a_mistyped_path(cluster: Cluster, tmp_path: Path) -> None:
    member, typo = cluster.catalog[0], tmp_path / "typo"
    member.wipe()
    for command, path, message in (
        ("restore", typo, f"does not exist: {typo}"),
        ("restore", tmp_path, f"a directory: {tmp_path}"),
        ("backup", typo / "catalog.db", f"there is no folder {typo}"),
    ):
        refused = dlvr(command, "--config", member.config_file, path, check=False)
        assert message in refused.stderr and refused.returncode == 2


def test_a_backup_restores_a_catalog_that_was_lost(cluster: Cluster, tmp_path: Path) -> None:
    voxels = bytes(range(64)) * 256
    block = "/v1/datasets/kept/timesteps/0/blocks/0"
    assert cluster.call("PUT", "/v1/datasets/kept", {"shape": [16, 16, 16], "block": 16, "timesteps": 1}).status < 300
    assert cluster.call("PUT", block, voxels).status < 300
    put(cluster.catalog[0], "before")
    cluster.back_up(tmp_path / "catalog.db")
    put(cluster.catalog[0], "after")

    cluster.down()
    for member in cluster.catalog:
        assert dlvr("restore", "--config", member.config_file, tmp_path / "catalog.db", check=False).returncode == 1
        member.wipe()
        dlvr("restore", "--config", member.config_file, tmp_path / "catalog.db")
    cluster.up()
    wait_until_whole(cluster, {"before"})
    cluster.run("recover")
    assert cluster.call("GET", block).body == voxels


@pytest.mark.parametrize("earlier_restores", [0, 1])
def test_members_that_missed_a_restore_join_the_restored_catalog(
    cluster: Cluster, tmp_path: Path, earlier_restores: int
) -> None:
    """Their logs are the longest. After an earlier restore they even stem from the same file."""
    restored, missing = cluster.catalog[:3], cluster.catalog[3:]
    put(restored[0], "before")
    cluster.back_up(tmp_path / "catalog.db")
    for _ in range(earlier_restores):
        cluster.restore(tmp_path / "catalog.db")
        for member in cluster.catalog:
            member.restart()
    put(restored[0], "after")
    wait_until_whole(cluster, {"before", "after"})
    for member in cluster.catalog:
        member.kill()
    for member in restored:
        member.wipe()
        dlvr("restore", "--config", member.config_file, tmp_path / "catalog.db")
    for member in missing + restored:
        member.restart()
    wait_until_whole(cluster, {"before"})
    assert all(map(set_aside, missing))


def test_a_backup_replaces_the_last_one_only_with_a_whole_file(cluster: Cluster, tmp_path: Path) -> None:
    """An etcdctl that leaves half a file and exits with 0, as it does when another one writes the same file."""
    file = tmp_path / "backups/catalog.db"
    file.parent.mkdir()
    cluster.back_up(file)
    good = file.read_bytes()
    (tmp_path / "etcdctl").write_text(
        f'#!/bin/bash\n{shutil.which("etcdctl")} "$@" || exit\n[[ $* != *" save "* ]] || truncate -s9K "${{@: -1}}"\n'
    )
    (tmp_path / "etcdctl").chmod(0o700)
    command = DLVR, "backup", "--config", cluster.gateways[0].config_file, file
    assert subprocess.run(command, env={"PATH": f"{tmp_path}:{os.environ['PATH']}"}, check=False).returncode == 1
    assert (list(file.parent.iterdir()), file.read_bytes()) == ([file], good)

    def ignore_children() -> None:
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)

    cluster.catalog[0].wipe()
    file.write_bytes(good[:5000])
    command = DLVR, "restore", "--config", cluster.catalog[0].config_file, file
    assert subprocess.run(command, preexec_fn=ignore_children, check=False).returncode == 1
    assert not list(cluster.catalog[0].dir.iterdir())


@pytest.mark.parametrize("fault", ["STOP", "KILL"])
def test_a_backup_moves_on_from_a_member_that_is_lost_once_chosen(cluster: Cluster, tmp_path: Path, fault: str) -> None:
    first, file = cluster.catalog[0], tmp_path / "catalog.db"
    put(first, "before")
    (tmp_path / "etcdctl").write_text(
        f'#!/bin/bash\n[[ $* != *"//{first.config["listen"]} "* ]] || kill -{fault} {first.pid}\n'
        f'exec {shutil.which("etcdctl")} "$@"\n'
    )
    (tmp_path / "etcdctl").chmod(0o700)
    command = DLVR, "backup", "--config", cluster.gateways[0].config_file, file
    subprocess.run(command, env={"PATH": f"{tmp_path}:{os.environ['PATH']}"}, check=True, timeout=180)
    assert b"test/before" in file.read_bytes()


def test_a_member_joins_afresh_whatever_a_stale_member_says(cluster: Cluster) -> None:
    """A member whose disk hangs still lists the members, from memory."""
    stale, wiped, other = sorted(cluster.catalog, key=lambda member: str(addresses_of(member)[1][1]))[:3]
    put(other, "before")
    seats = json.loads(etcdctl(other, "member", "list", "--write-out=json").stdout)
    listed = json.dumps([seat | {"id": seat["ID"]} for seat in seats["members"]]).encode()
    head = f"HTTP/1.1 200 OK\r\nX-Etcd-Cluster-ID: {seats['header']['cluster_id']:x}\r\nContent-Length: {len(listed)}"
    keys = Path(stale.config["keys_dir"])
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(keys / "catalog.pem", keys / "catalog.key")

    def answer(connection: socket.socket) -> None:
        with tls.wrap_socket(connection, server_side=True) as line:
            if line.recv(4096).startswith(b"GET /members"):
                line.sendall(f"{head}\r\nConnection: close\r\n\r\n".encode() + listed)

    stale.kill()
    with serving(answer, addresses_of(stale)[1][1]):
        wiped.wipe()
        wiped.restart()
        assert first_answer(wiped) == {"before"}
