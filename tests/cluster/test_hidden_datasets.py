"""A deletion that a recovery finds hides its dataset. Only an admin's deletion in the present epoch drops voxels."""

from __future__ import annotations

import contextlib
import http.client
import json
import struct

import pytest
import xxhash

from catalog_records import lose_catalog
from harness import Cluster, Json, Node, StartCluster, dlvr, wait_for
from node_protocol import field
from test_forgetful_catalog import only_these_run, put_images_back, restore, take_images
from test_recovery import await_recovery, datasets_of, write_off
from test_unheard_holders import NO_REPAIR
from uploads import Noise, block_bytes_on, copies_on, meanwhile, status_of


def hidden_names(cluster: Cluster) -> list[str]:
    return [entry["name"] for entry in hidden(cluster)]


def hidden(cluster: Cluster) -> list[Json]:
    listed: list[Json] = json.loads(cluster.run("hidden list", "--json").stdout)
    return listed


def await_audits(cluster: Cluster) -> None:
    """An audit is what drops blocks."""
    wait_for(lambda: status_of(cluster)["repair"]["current"], "the audits")


def await_no_blocks(holders: list[Node]) -> None:
    wait_for(lambda: not any(map(block_bytes_on, holders)), "the deleted blocks to go")


def delete_without(cluster: Cluster, absent: list[Node]) -> None:
    """They stay off, and keep their blocks."""
    others = [holder for holder in cluster.holders if holder not in absent]
    only_these_run(cluster, others)
    cluster.run("dataset delete", "noise", check=False)
    await_no_blocks(others)


def make_up_a_deletion(holder: Node) -> None:
    """A note as earlier releases wrote it, with the stamp of the description and a signature."""
    holder.kill()
    (path,) = holder.dir.glob("*.dataset")
    described = path.read_bytes()[16:]
    stamp = field(described, 10)
    note = b"\x09" + field(described, 1) + b"\x20\x01" + b"\x4a\x06signed" + bytes([0x52, len(stamp)]) + stamp
    path.write_bytes(b"DLVN" + struct.pack("<IQ", len(note), xxhash.xxh3_64_intdigest(note)) + note)
    holder.restart()


def test_one_holder_can_only_hide_a_dataset(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4, gateways=2)
    noise = Noise(cluster, side=2).put_all()
    make_up_a_deletion(cluster.holders[0])
    wait_for(lambda: hidden_names(cluster) == ["noise"], "the hiding")
    await_recovery(cluster)
    (entry,) = hidden(cluster)
    assert entry["told_by"] == ["h0"] and "dlvr hidden list" in cluster.run("status").stdout
    for gateway in 0, 1:
        wait_for(lambda gateway=gateway: noise.get(0, gateway).status == 404, "the denial")
        assert noise.frame(gateway).status == 404 and datasets_of(cluster, gateway) == {}
        assert cluster.call("GET", f"/v1/datasets/noise~{entry['id']}", gateway=gateway).status == 404
    status = status_of(cluster)
    assert (status["datasets"], status["blocks"], status["hidden_datasets"]) == (0, 0, 1)

    wiped = max(cluster.holders, key=block_bytes_on)
    wiped.wipe()
    wiped.restart()
    wait_for(lambda: status_of(cluster)["repair"]["current"] and block_bytes_on(wiped) > 0, "its repair")

    assert "back as noise\n" in cluster.run("hidden keep", "noise").stdout
    noise.wait_until_whole(gateway=1)
    assert noise.draws_whole() and hidden(cluster) == []
    lose_catalog(cluster, restart_holders=True)
    cluster.run("recover")
    noise.assert_reads_back()


def test_only_an_admin_sees_and_decides(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    noise = Noise(cluster, side=1).put_all()
    path = f"/v1/hidden-datasets/{datasets_of(cluster)['noise']['id']}"
    calls = ("GET", "/v1/hidden-datasets"), ("POST", f"{path}/keep"), ("DELETE", path)
    token = cluster.run("token create", "ada", "--rights", "write").stdout.strip()
    assert [cluster.call(*call, token=token).status for call in calls] == [403] * 3
    assert [cluster.call(*call).status for call in calls] == [200, 404, 404]
    assert cluster.call("DELETE", "/v1/hidden-datasets/noise").status == 400
    assert "no hidden dataset is named noise" in cluster.run("hidden delete", "noise", check=False).stderr
    noise.assert_reads_back()


@pytest.mark.parametrize("loss", ["a back-up from before", "a back-up from after", "an empty catalog", "old images"])
@pytest.mark.parametrize("decision", ["keep", "delete"])
def test_what_a_holder_still_has_waits_for_the_admin(start_cluster: StartCluster, loss: str, decision: str) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    first, absent = Noise(cluster, side=2, seed=1).put_all(), cluster.holders[2]
    old_id, old_bytes = datasets_of(cluster)["noise"]["id"], block_bytes_on(absent)
    take_images(cluster) if loss == "old images" else cluster.back_up(cluster.dir / "old.db")
    delete_without(cluster, [absent])
    if loss == "a back-up from after":
        cluster.back_up(cluster.dir / "old.db")
    if loss == "old images":
        put_images_back(cluster, cluster.holders)
    elif loss == "an empty catalog":
        cluster.gateways[0].wipe()
        lose_catalog(cluster, restart_holders=True)
    else:
        restore(cluster, cluster.holders)
    assert "dlvr hidden list" in cluster.run("recover").stdout
    assert first.get(0).status == 404 and hidden_names(cluster) == ["noise"]
    await_audits(cluster)
    assert block_bytes_on(absent) == old_bytes

    if decision == "delete":
        cluster.run("hidden delete", "noise")
        await_no_blocks(cluster.holders)
        assert hidden(cluster) == [] and cluster.call("POST", f"/v1/hidden-datasets/{old_id}/keep").status == 404
        return
    successor = Noise(cluster, side=1, seed=2).put_all()
    first.name = f"noise-{old_id}"
    assert first.name in cluster.run("hidden keep", old_id).stdout
    first.wait_until_whole()
    successor.assert_reads_back()


@pytest.mark.parametrize("third_holder", ["is up", "is late", "is written off"])
def test_a_deletion_that_left_nothing_needs_no_decision(start_cluster: StartCluster, third_holder: str) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    *others, third = cluster.holders
    Noise(cluster, side=2, seed=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    delete_without(cluster, [])
    successor = Noise(cluster, side=1, seed=2).put_all()
    restore(cluster, cluster.holders if third_holder == "is up" else others)
    write_off(cluster, [third]) if third_holder == "is written off" else cluster.run("recover", check=False)

    only_these_run(cluster, cluster.holders)
    cluster.run("recover")
    assert datasets_of(cluster).keys() == {"noise"} and status_of(cluster)["blocks"] == 1 and hidden(cluster) == []
    successor.assert_reads_back()


def test_an_older_upload_on_holders_that_were_written_off_undoes_no_deletion(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=7)
    noise = Noise(cluster, side=1)
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[4:])
    noise.put_all()
    restore(cluster, cluster.holders[:4])
    write_off(cluster, cluster.holders[4:])
    cluster.run("dataset delete", "noise")
    only_these_run(cluster, cluster.holders)
    await_no_blocks(cluster.holders)
    cluster.run("recover")
    assert noise.get(0).status == 404 and hidden(cluster) == []


def test_a_holder_that_returns_after_the_recovery_keeps_its_blocks_and_voids_no_token(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    noise, absent = Noise(cluster, side=1).put_all(), cluster.holders[2]
    delete_without(cluster, [absent])
    cluster.back_up(cluster.dir / "old.db")
    restore(cluster, cluster.holders[:2])
    write_off(cluster, [absent])
    token = cluster.run("token create", "ada").stdout.strip()
    absent.restart()
    wait_for(lambda: hidden_names(cluster) == ["noise"], "the dataset")
    await_recovery(cluster)
    assert cluster.call("GET", noise.path(0), token=token).status == 404
    cluster.run("hidden keep", "noise")
    noise.wait_until_whole()


@pytest.mark.parametrize("deletion_is_in", ["a back-up", "old images"])
def test_an_overruled_deletion_that_comes_back_destroys_nothing(
    start_cluster: StartCluster, deletion_is_in: str
) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    noise = Noise(cluster, side=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    delete_without(cluster, cluster.holders[2:])
    cluster.back_up(cluster.dir / "later.db") if deletion_is_in == "a back-up" else take_images(cluster)
    restore(cluster, cluster.holders)
    cluster.run("recover")
    cluster.run("hidden keep", "noise")
    noise.wait_until_whole()

    if deletion_is_in == "a back-up":
        (cluster.dir / "later.db").replace(cluster.dir / "old.db")
        restore(cluster, cluster.holders)
    else:
        put_images_back(cluster, cluster.holders)
    cluster.run("recover")
    await_audits(cluster)
    assert noise.get(0).status == 404
    cluster.run("hidden keep", "noise")
    noise.wait_until_whole()


def test_a_deletion_in_old_images_drops_no_later_upload(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=6)
    noise, first, others = Noise(cluster, side=2), cluster.holders[:3], cluster.holders[3:]
    await_recovery(cluster)
    take_images(cluster, "before")
    delete_without(cluster, others)
    take_images(cluster, "after")
    put_images_back(cluster, others, "before")
    write_off(cluster, first, "--power-cut")
    assert noise.put(0) == 200

    put_images_back(cluster, cluster.holders, "after")
    cluster.run("recover")
    await_audits(cluster)
    assert hidden_names(cluster) == ["noise"]
    cluster.run("hidden keep", "noise")
    assert noise.get(0).status == 200
    cluster.run("dataset delete", "noise")
    await_no_blocks(cluster.holders)


def test_nor_once_repair_has_made_that_uploads_copies_again(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=6)
    noise, first, others = Noise(cluster, side=2), cluster.holders[:3], cluster.holders[3:]
    await_recovery(cluster)
    take_images(cluster, "before")
    delete_without(cluster, others)
    take_images(cluster, "after")
    put_images_back(cluster, others, "before")
    write_off(cluster, first, "--power-cut")
    assert noise.put(0) == 200
    put_images_back(cluster, first, "after")
    write_off(cluster, others, "--power-cut")
    take_images(cluster, "third")  # They have the deletion, and the generation of the repair.

    only_these_run(cluster, cluster.holders)
    cluster.run("recover")
    wait_for(lambda: hidden_names(cluster) == ["noise"], "the hiding")
    for holder in others:
        holder.wipe()
        holder.restart()
        wait_for(lambda: sum(block_bytes_on(each) > 0 for each in cluster.holders) == 3, "the repair")
        await_audits(cluster)

    put_images_back(cluster, cluster.holders, "third")
    cluster.run("recover")
    await_audits(cluster)
    assert hidden_names(cluster) == ["noise"]
    cluster.run("hidden keep", "noise")
    assert noise.get(0).status == 200


def test_keeping_a_dataset_overrules_no_later_deletion(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    noise = Noise(cluster, side=1).put_all()
    make_up_a_deletion(cluster.holders[0])
    wait_for(lambda: hidden_names(cluster) == ["noise"], "the hiding")
    await_recovery(cluster)
    cluster.run("hidden keep", "noise")
    cluster.back_up(cluster.dir / "old.db")
    cluster.run("dataset delete", "noise")
    restore(cluster, cluster.holders)
    cluster.run("recover")
    assert noise.get(0).status == 404


def test_a_kept_dataset_takes_no_other_bytes_for_a_block_that_was_dropped(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=4)
    noise, other, absent = Noise(cluster, side=2), Noise(cluster, side=2, seed=2), cluster.holders[3]
    for block, off in enumerate([cluster.holders[0], absent]):
        only_these_run(cluster, [holder for holder in cluster.holders if holder is not off])
        assert noise.put(block) == 200
    cluster.back_up(cluster.dir / "old.db")
    delete_without(cluster, [absent])
    restore(cluster, cluster.holders)
    cluster.run("recover")
    wait_for(lambda: (now := status_of(cluster)["repair"])["current"] and now["blocks_short"] == 0, "no false alarm")
    cluster.run("hidden keep", "noise")
    assert (noise.get(1).status, other.put(1), other.put(2)) == (503, 409, 409)
    assert noise.put(1) == 200
    noise.wait_until_whole([0, 1])


def test_a_power_cut_leaves_a_deletion_final(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=4)
    Noise(cluster, side=3).put_all()
    delete_without(cluster, [max(cluster.holders[::3], key=block_bytes_on)])
    for step in Node.kill, Node.restart:
        for node in cluster.nodes:
            step(node)
    cluster.wait_until_serving()
    await_no_blocks(cluster.holders)
    assert hidden(cluster) == []


def test_a_deletion_is_confirmed_only_once_three_groups_know(start_cluster: StartCluster) -> None:
    """Most holders lie in the other two, which a recovery after a cold start can do without."""
    cluster = start_cluster(*NO_REPAIR)
    noise = Noise(cluster, side=1).put_all()
    only_these_run(cluster, [holder for holder in cluster.holders if holder.group != cluster.holders[0].group])
    assert cluster.call("DELETE", "/v1/datasets/noise").json()["reason"] == "unsettled"
    assert noise.get(0).status == 404
    only_these_run(cluster, cluster.holders[1:])
    assert cluster.call("DELETE", "/v1/datasets/noise").status == 404


def test_a_gateway_that_remembers_a_deletion_hides_the_dataset(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=4)
    noise = Noise(cluster, side=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    delete_without(cluster, cluster.holders[1:])
    restore(cluster, cluster.holders[1:])
    write_off(cluster, cluster.holders[:1])
    assert noise.get(0).status == 404 and hidden_names(cluster) == ["noise"]


@pytest.mark.parametrize("holders_are_late", [False, True])
def test_old_images_answer_for_no_deleted_dataset_while_the_holders_are_asked(
    start_cluster: StartCluster, holders_are_late: bool
) -> None:
    """The holders start after the gateway, which could answer from the summaries in the catalog."""
    cluster = start_cluster(*NO_REPAIR, holders=3)
    Noise(cluster, side=1).put_all()
    token = cluster.run("token create", "ada").stdout.strip()
    take_images(cluster)
    delete_without(cluster, [])
    gateway = cluster.gateways[0]
    for node in cluster.nodes:
        node.kill()
    gateway.wipe()
    logged = len(gateway.log.read_text())
    for member in cluster.catalog:
        member.roll_back()
        dlvr("catalog", "--config", member.config_file, "--trust-disk")
    for node in *cluster.catalog, gateway:
        node.restart()
    statuses = set()

    def ask(_: int) -> None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            statuses.add(cluster.call("GET", "/v1/datasets/noise/timesteps/0/histogram", token=token).status)

    with meanwhile(ask):
        wait_for(lambda: "the catalog is recovering" in gateway.log.read_text()[logged:], "the gateway's start")
        if holders_are_late:
            cluster.wait_until_serving()
        for holder in cluster.holders:
            holder.restart()
        wait_for(lambda: 401 in statuses, "the sign of a loss, which voids the token")
    assert 200 not in statuses


def test_drained_holders_and_an_absent_one_do_not_outvote_a_deletion(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=9)
    gone, staying = cluster.holders[:3], cluster.holders[3:]
    for holder in gone:
        cluster.run("drain", holder.id)
        holder.wipe()
    Noise(cluster, side=1, seed=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    next(holder for holder in staying if copies_on(cluster, holder)).kill()
    cluster.run("dataset delete", "noise")
    successor = Noise(cluster, side=1, seed=2).put_all()
    restore(cluster, staying)
    await_recovery(cluster)
    successor.assert_reads_back()


def test_none_is_kept_while_a_forgotten_dataset_may_have_its_name(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4, groups=4)
    late = Noise(cluster, side=1).put_all().holders(0)[0]
    cluster.back_up(cluster.dir / "old.db")
    delete_without(cluster, [late])
    new = Noise(cluster, side=1, seed=2).put_all()
    restore(cluster, [holder for holder in cluster.holders if holder is not late])
    cluster.run("recover", check=False)
    assert hidden_names(cluster) == ["noise"]
    assert "recovering" in cluster.run("hidden keep", "noise", check=False).stderr

    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    assert "it is back as noise-" in cluster.run("hidden keep", "noise").stdout
    assert new.get(0).body == new.cut(0)


def test_an_unsettled_deletion_of_one_says_how_to_repeat_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    Noise(cluster, side=1).put_all()
    make_up_a_deletion(cluster.holders[0])
    only_these_run(cluster, cluster.holders)
    (entry,) = wait_for(lambda: hidden(cluster), "it to be hidden")
    await_recovery(cluster)
    only_these_run(cluster, cluster.holders[:1])
    assert f"`dlvr hidden delete {entry['id']}`" in cluster.run("hidden delete", "noise", check=False).stderr
    only_these_run(cluster, cluster.holders)
    cluster.run("hidden delete", entry["id"])
