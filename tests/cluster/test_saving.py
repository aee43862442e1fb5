"""A block counts as saved only on three holders in three groups, and then survives any two nodes."""

from __future__ import annotations

import itertools
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, Node, StartCluster, wait_for
from uploads import MARGIN, Noise, block_bytes_on, director_of, in_parallel, is_saved, meanwhile, status_of


@pytest.mark.on_disk
def test_survives_every_pair_of_its_holders(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600")
    noise = Noise(cluster).put_all()
    holders = noise.holders(13)
    assert len({holder.group for holder in holders}) == 3
    for pair in itertools.combinations(holders, 2):
        for holder in pair:
            holder.kill()
        noise.assert_reads_back()
        assert noise.holders(13) == [holder for holder in holders if holder not in pair]
        wait_for(noise.draws_whole, "a whole frame")
        for holder in pair:
            holder.restart()
        cluster.wait_until_serving()

    holders[0].pause()
    cluster.fault("cut", holders[1])
    noise.assert_reads_back()
    holders[0].kill()
    holders[2].kill()
    assert noise.get(13).status == 503


def test_takes_substitutes_and_refuses_without_three_groups(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600")
    noise = Noise(cluster)
    assert is_saved(noise.put(0))
    dead, paused, cut, *healthy = cluster.holders
    dead.kill()
    paused.pause()
    cluster.fault("cut", cut)
    assert all(map(is_saved, in_parallel(noise.put, range(1, 20))))
    assert all(set(noise.holders(block)) == set(healthy) for block in range(1, 20))

    healthy[0].kill()
    assert noise.put(20) == 503
    assert noise.get(20).status == 404
    assert noise.frame().status == 409


def test_takes_substitutes_for_a_full_disk(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    small = cluster.holders[0]
    small.config_file.write_text(small.config_file.read_text().replace("[holder]", "[holder]\ndisk_mb = 1"))
    small.restart()
    cluster.wait_until_serving()
    Noise(cluster, side=4, block=32).put_all().wait_until_whole()
    assert block_bytes_on(small) <= 1 << 20


def all_block_bytes_on(holder: Node) -> float:
    """With those that are set aside, which a copy may be before a test has looked."""
    metrics = holder.metrics()
    return metrics['dlvr_stored_bytes{kind="blocks"}'] + metrics['dlvr_stored_bytes{kind="set_aside"}']


@pytest.mark.on_disk
def test_one_of_two_racing_uploads_wins_whole(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "orphan_age_s=4", holders=3, gateways=2)
    # A block's coded size depends on its voxels, so each is first saved where it has no rival.
    sizes = {}
    for seed in 1, 2:
        alone = Noise(cluster, name=f"alone{seed}", seed=seed)
        for block in alone.blocks:
            before = all_block_bytes_on(cluster.holders[0])
            assert is_saved(alone.put(block))
            sizes[seed, block] = all_block_bytes_on(cluster.holders[0]) - before
    stored_once = sum(sizes.values())

    rivals = Noise(cluster, seed=1), Noise(cluster, seed=2)
    with ThreadPoolExecutor(2) as pool:
        for block in rivals[0].blocks:
            puts = [pool.submit(rival.put, block, gateway) for gateway, rival in enumerate(rivals)]
            statuses = [put.result() for put in puts]
            assert sorted(map(is_saved, statuses)) == [False, True] and 409 in statuses
            loser, winner = rivals if statuses[0] == 409 else reversed(rivals)
            stored_once += sizes[rivals.index(winner) + 1, block]
            for gateway in 0, 1:
                winner.assert_reads_back([block], gateway)
                assert is_saved(winner.put(block, gateway))
                assert loser.put(block, gateway) == 409

    # With three holders each has every block, so they are even once the losers' copies are gone.
    wait_for(lambda: all(block_bytes_on(node) == stored_once for node in cluster.holders), "the losers to be dropped")


def test_is_ready_on_every_gateway_at_once(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=3)
    for turn in range(5):
        noise = Noise(cluster, side=1, name=f"noise{turn}")
        assert noise.frame(gateway=1).status == 409
        assert is_saved(noise.put(0, gateway=2))
        assert noise.frame(gateway=1).status == 200
        assert cluster.call("GET", f"/v1/datasets/{noise.name}").json()["ready"] == [0]


def start_upload(stage: str, cluster: Cluster, noise: Noise) -> socket.socket:
    """Starts uploading block 1 to three holders through gateway 0, and stops it at a stage."""
    *quick, last = cluster.holders
    before = all_block_bytes_on(last)
    body = noise.cut(1, MARGIN)
    host, port = cluster.gateways[0].url.removeprefix("http://").split(":")
    upload = socket.create_connection((host, int(port)), timeout=120)
    head = f"PUT {noise.path(1)} HTTP/1.1\r\nHost: {host}:{port}\r\nAuthorization: Bearer {cluster.token}\r\n"
    upload.sendall(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body[:1000])
    if stage == "receiving":
        return upload
    if stage != "recorded":
        last.pause()
    upload.sendall(body[1000:])
    wait_for(lambda: all(all_block_bytes_on(holder) > before for holder in quick), "two copies")
    if stage == "on three holders":
        for member in cluster.catalog:
            member.pause()
        last.resume()
        wait_for(lambda: all_block_bytes_on(last) > before, "the third copy")
    elif stage == "recorded":
        wait_for(lambda: noise.get(1, gateway=1).status == 200, "the record")
    return upload


@pytest.mark.parametrize("victims", ["gateway", "holders", "all"])
@pytest.mark.parametrize("stage", ["receiving", "on two holders", "on three holders", "recorded"])
@pytest.mark.on_disk
def test_a_kill_during_an_upload_leaves_all_or_nothing(start_cluster: StartCluster, stage: str, victims: str) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    noise = Noise(cluster, side=2)
    assert is_saved(noise.put(0))
    upload = start_upload(stage, cluster, noise)
    killed = {"gateway": cluster.gateways[:1], "holders": cluster.holders[1:], "all": cluster.nodes}[victims]
    for node in killed:
        node.kill()
    upload.close()
    for node in cluster.nodes:
        if node in killed:
            node.restart()
        else:
            node.resume()
    cluster.wait_until_serving()

    answer = noise.get(1, gateway=1)
    assert (answer.status, answer.body) == (200, noise.cut(1)) or (answer.status == 404 and stage != "recorded")
    wait_for(lambda: is_saved(noise.put(1, gateway=1)), "the upload to go through")
    noise.wait_until_whole([0, 1])


def test_an_abandoned_upload_is_cleaned_up(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "orphan_age_s=4", holders=3, gateways=2)
    noise = Noise(cluster, side=2)
    assert is_saved(noise.put(0))
    saved_bytes = all_block_bytes_on(cluster.holders[0])
    upload = start_upload("on two holders", cluster, noise)
    cluster.gateways[0].kill()
    upload.close()
    cluster.holders[-1].resume()
    wait_for(lambda: all(block_bytes_on(holder) == saved_bytes for holder in cluster.holders), "the orphans to go")
    noise.wait_until_whole([0], gateway=1)


def test_a_commit_that_clean_up_has_overtaken_is_not_believed(start_cluster: StartCluster) -> None:
    """A gateway stalls between its holders' confirmation and its commit, and meanwhile the copies are dropped."""
    cluster = start_cluster("--set", "orphan_age_s=2", holders=3, gateways=2)
    uploader, member = cluster.gateways[0], cluster.catalog[0]
    uploader.kill()
    wait_for(lambda: status_of(cluster, gateway=1)["repair"]["director"] == cluster.gateways[1].id, "the director")
    uploader.keep_first("endpoints")
    uploader.restart()
    cluster.wait_until_serving()
    noise = Noise(cluster, side=2)
    assert is_saved(noise.put(0))
    saved_bytes = all_block_bytes_on(cluster.holders[0])

    with start_upload("on two holders", cluster, noise) as upload:
        member.pause()
        cluster.holders[-1].resume()
        wait_for(lambda: all_block_bytes_on(cluster.holders[-1]) > saved_bytes, "the third copy")
        wait_for(lambda: all(block_bytes_on(holder) == saved_bytes for holder in cluster.holders), "the clean-up")
        member.resume()
        status = int(upload.recv(12).split()[1])
    answer = noise.get(1, gateway=1)
    assert (answer.status, answer.body) == (200, noise.cut(1)) or (status, answer.status) == (503, 404)


@pytest.mark.on_disk
def test_clean_up_never_takes_a_saved_block(start_cluster: StartCluster) -> None:
    """With no age limit, clean-up goes for every copy that is on its way to the catalog."""
    cluster = start_cluster("--set", "orphan_age_s=0", "--rtt-ms", 100, holders=3, gateways=2)
    noise = Noise(cluster, side=6)

    def stall_a_gateway(turn: int) -> None:
        cluster.fault("cut", cluster.gateways[turn % 2])
        cluster.fault("heal", cluster.gateways[turn % 2])

    def save(block: int) -> None:
        wait_for(lambda: is_saved(noise.put(block, gateway=block % 2)), f"block {block} to be saved")

    with meanwhile(stall_a_gateway):
        in_parallel(save, noise.blocks)
    assert all(gateway.metrics()["dlvr_repair_bytes_total"] == 0 for gateway in cluster.gateways)
    noise.wait_until_whole()


def test_many_writers_share_the_catalogs_pages(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=4)
    writers = 32

    def write(part: int) -> None:
        cluster.run("synth", "--dataset", "nova", "--shape", 128, "--block", 16, "--part", f"{part}/{writers}")

    with ThreadPoolExecutor(writers) as pool:
        list(pool.map(write, range(writers)))
    for gateway in range(4):
        assert cluster.call("GET", "/v1/datasets/nova", gateway=gateway).json()["ready"] == [0]
        assert sum(holder["copies"] for holder in status_of(cluster, gateway)["holders"]) == 3 * 8**3


def test_every_gateway_uses_the_room_that_a_deletion_has_freed(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "holder.disk_mb=1", "--set", "region_copies=0,0,0", holders=3, gateways=2)
    other = 1 - cluster.gateways.index(director_of(cluster))
    for turn in range(3):
        large, small = Noise(cluster, side=6, name=f"large{turn}"), Noise(cluster, side=1, name=f"small{turn}")
        assert any(large.put(block, other) == 503 for block in large.blocks)
        assert cluster.call("DELETE", f"/v1/datasets/{large.name}").status < 300
        wait_for(lambda: all(holder.metrics()["dlvr_room_bytes"] > 9e5 for holder in cluster.holders), "the room")
        assert is_saved(small.put(0, other))
