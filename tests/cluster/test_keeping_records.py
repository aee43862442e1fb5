"""Datasets and tokens, and what gateways do without the catalog."""

from __future__ import annotations

import base64

import pytest

from catalog_records import HOMES, has_started, records
from harness import Cluster, StartCluster, etcdctl, wait_for
from member_proxy import proxies_for
from uploads import Noise, block_bytes_on, is_saved, status_of


def test_frames_and_reads_go_on_while_the_whole_catalog_is_down(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    noise, unfinished = Noise(cluster).put_all(), Noise(cluster, name="unfinished")
    token = cluster.run("token create", "ada").stdout.strip()
    wait_for(lambda: cluster.gateways[1].metrics()["dlvr_timesteps_in_memory"] == 1, "the summaries to be read ahead")
    wait_for(lambda: cluster.call("GET", "/v1/datasets", gateway=1, token=token).status == 200, "the token")
    for member in cluster.catalog:
        member.kill()

    assert noise.draws_whole(gateway=1)
    noise.assert_reads_back(gateway=1)
    assert len(cluster.call("GET", "/v1/datasets", gateway=1, token=token).json()) == 2
    assert unfinished.put(0) == 503
    assert not status_of(cluster)["catalog_up"]
    cluster.holders[0].restart()
    cluster.wait_until_serving()
    assert noise.draws_whole(gateway=1)

    for member in cluster.catalog:
        member.restart()
    wait_for(lambda: is_saved(unfinished.put(0)), "uploads to work again")
    unfinished.wait_until_whole([0], gateway=1)


def test_a_gateway_whose_catalog_is_just_back_denies_nothing_that_was_acknowledged(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    with proxies_for(cluster, cluster.gateways[1], cluster.catalog[:1]) as (proxy,):
        proxy.holds = b"{"
        wait_for(lambda: cluster.gateways[1].metrics()["dlvr_catalog_up"] == 0, "the outage")
        proxy.skips = True
        Noise(cluster, side=1)
        proxy.holds = b""
        # From here on its probes are answered, but its watch stays behind until it is opened again.
        asked, beacon = len(proxy.answered), base64.b64encode(b"dlvr/1/live/beacon")
        wait_for(
            lambda: any(body.count(b"range") == body.count(beacon) == 1 for body in proxy.answered[asked:]), "a probe"
        )
        proxy.skips = False
        assert cluster.call("GET", "/v1/datasets/noise", gateway=1).status == 200


def test_uploads_go_on_whichever_two_members_stall(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    noise = Noise(cluster)

    def save(block: int) -> None:
        wait_for(lambda: is_saved(noise.put(block)), "an upload")
        wait_for(lambda: noise.get(block, gateway=1).status == 200, "the other gateway")

    for turn in range(len(cluster.catalog)):
        stalled = cluster.catalog[turn], cluster.catalog[turn - 1]
        for member in stalled:
            member.pause()
        save(turn)
        for member in stalled:
            member.resume()
    noise.wait_until_whole(range(len(cluster.catalog)))


def revision_after(cluster: Cluster, *arguments: str) -> int:
    """Runs an etcdctl command. Gives 0 if it fails, or prints no revision."""
    fields = etcdctl(cluster.catalog[0], "--write-out=fields", *arguments).stdout
    return next((int(line.split()[-1]) for line in fields.splitlines() if "Revision" in line), 0)


def forget_history(cluster: Cluster, before: int) -> None:
    def is_forgotten() -> bool:
        etcdctl(cluster.catalog[0], "compaction", "--physical", str(before))
        return "has been compacted" in etcdctl(cluster.catalog[0], "get", "none", f"--rev={before - 1}").stderr

    wait_for(is_forgotten, "the compaction")


def test_a_deletion_at_the_compacted_revision_is_not_missed(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    token, noise = cluster.run("token create", "ada").stdout.strip(), Noise(cluster)
    # So that the deletion is the very next revision after the last that the gateway has seen.
    wait_for(
        lambda: '"count"' not in etcdctl(cluster.catalog[0], "get", "-wjson", "dlvr/1/stored/in-time").stdout, "calm"
    )
    assert is_saved(noise.put(0))
    cluster.gateways[0].pause()
    for member in cluster.catalog:  # Ends the paused gateway's watch. A cold start would write to the catalog.
        member.restart()
        wait_for(lambda member=member: has_started(member) and records(member, HOMES), "the member")
    tokens = "dlvr/1/live/directory/token/"
    forget_history(cluster, wait_for(lambda: revision_after(cluster, "del", "--prefix", tokens), "the catalog"))
    cluster.gateways[0].resume()
    # A token that has gone with no revocation shows a catalog that has gone back.
    wait_for(lambda: "restored" in cluster.gateways[0].log.read_text(), "the token to be missed", timeout_s=30)
    answer = wait_for(
        lambda: (got := cluster.call("GET", "/v1/datasets", token=token)).status != 503 and got, "its word"
    )
    assert answer.status == 401


def test_a_gateway_that_outlives_a_restore_stops_serving(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    noise, backup = Noise(cluster), cluster.dir / "catalog.db"
    cluster.back_up(backup)
    noise.put_all()
    cluster.restore(backup)
    for member in cluster.catalog:
        member.restart()
    wait_for(lambda: revision_after(cluster, "get", "none"), "the catalog")
    assert noise.put(0) == 503
    with pytest.raises(ConnectionError):  # It cannot know what is revoked in the restored catalog.
        noise.get(0)
    cluster.gateways[0].restart()
    cluster.list_holders()
    wait_for(lambda: is_saved(noise.put(0)), "the restarted gateway")
    noise.put_all().assert_reads_back()


def test_a_gateway_that_stalls_through_a_restore_stops_writing(start_cluster: StartCluster) -> None:
    """When it wakes, the restored catalog's revision is past its own, so that alone gives nothing away."""
    cluster = start_cluster()
    noise, backup = Noise(cluster), cluster.dir / "catalog.db"
    cluster.back_up(backup)
    assert is_saved(noise.put(0))
    cluster.gateways[0].pause()
    revision = revision_after(cluster, "get", "none")
    cluster.restore(backup)
    for member in cluster.catalog:
        member.restart()
    wait_for(lambda: revision_after(cluster, "put", "dlvr/1/live/beacon", "") > revision + 5, "the revision to pass")
    cluster.gateways[0].resume()
    assert [noise.put(block) for block in range(3)] == [503] * 3


def test_a_gateway_catches_up_past_a_compaction(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    Noise(cluster, name="doomed").put_all(gateway=1)
    noise = Noise(cluster)
    assert is_saved(noise.put(0, gateway=1))
    cluster.gateways[1].pause()
    for member in cluster.catalog:  # Ends the paused gateway's watch. A cold start would write to the catalog.
        member.restart()
        wait_for(lambda member=member: has_started(member) and records(member, HOMES), "the member")
    wait_for(lambda: cluster.call("DELETE", "/v1/datasets/doomed").status in (200, 204, 404), "the catalog")
    noise.put_all()
    forget_history(cluster, wait_for(lambda: revision_after(cluster, "get", "none"), "the catalog"))
    cluster.gateways[1].resume()
    wait_for(lambda: noise.draws_whole(gateway=1), "the gateway to catch up")
    assert [dataset["name"] for dataset in cluster.call("GET", "/v1/datasets", gateway=1).json()] == ["noise"]


def test_a_deleted_dataset_leaves_nothing_and_never_comes_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    old = Noise(cluster, seed=1).put_all()
    old.assert_reads_back(gateway=1)  # Unlike a frame, a read waits until its gateway has caught up.
    assert old.draws_whole(gateway=1)
    assert "noise" in cluster.run("dataset list").stdout
    absent, *present = cluster.holders
    absent.kill()
    cluster.run("dataset delete", "noise")
    assert old.get(0, gateway=1).status == 404
    wait_for(lambda: all(block_bytes_on(holder) == 0 for holder in present), "the blocks to be dropped")

    new = Noise(cluster, seed=2)
    absent.restart()
    assert new.get(0, gateway=1).status == 404
    assert new.frame(gateway=1).status == 409
    wait_for(lambda: block_bytes_on(absent) == 0, "the returning holder to drop its blocks")
    new.put_all().assert_reads_back(gateway=1)


def test_a_name_keeps_its_description(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    description = {"shape": [32, 32, 32], "block": 16, "timesteps": 2}
    assert cluster.call("PUT", "/v1/datasets/nova", description).status < 300
    assert cluster.call("PUT", "/v1/datasets/nova", description, gateway=1).status < 300
    assert cluster.call("PUT", "/v1/datasets/nova", {**description, "timesteps": 3}, gateway=1).status == 409
    assert cluster.call("PUT", "/v1/datasets/nova/timesteps/0/blocks/0", b"\0" * 16).status == 400
    assert cluster.call("GET", "/v1/datasets/nova/timesteps/0/blocks/8").status == 404
    assert cluster.call("GET", "/v1/datasets/nova/timesteps/2/blocks/0").status == 404
    assert cluster.call("POST", "/v1/ingest/commit", b"\xff\xff\xff").status == 400


def test_tokens_have_rights_and_can_be_revoked(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    reader = cluster.run("token create", "ada").stdout.strip()
    writer = cluster.run("token create", "bob", "--rights", "write").stdout.strip()
    assert cluster.run("token list").stdout.split() == ["ada", "read", "bob", "write"]
    assert cluster.run("token create", "ada", check=False).returncode != 0

    def status(method: str, token: str) -> int:
        body = {"shape": [16, 16, 16], "block": 16, "timesteps": 1} if method == "PUT" else None
        return cluster.call(method, "/v1/datasets/nova", body, gateway=1, token=token).status

    assert status("PUT", reader) == 403
    assert status("PUT", writer) < 300
    assert status("GET", reader) == 200
    assert status("DELETE", writer) == 403
    cluster.run("token revoke", "ada")
    wait_for(lambda: status("GET", reader) == 401, "the token to end")
    assert status("GET", writer) == 200
