"""Holders' disks that rot, fill up or lose their regions never cause a wrong answer."""

from __future__ import annotations

import itertools
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pytest

from harness import Cluster, Json, Node, StartCluster, afresh, manifest_of, wait_for
from test_forgetful_catalog import put_images_back, take_images

Volume = npt.NDArray[np.float32]

BLOCK = 16
GRID = (9, 3, 2)  # Long enough for all three sets of regions.
BLOCKS = list(itertools.product(*map(range, reversed(GRID))))  # (z, y, x), in order of id.
BLOCK_PATH = "/v1/datasets/rot/timesteps/0/blocks/{}"


def volume(seed: int) -> Volume:
    coarse = np.random.default_rng(seed).random([2 * side for side in reversed(GRID)], dtype=np.float32)
    return coarse.repeat(BLOCK // 2, 0).repeat(BLOCK // 2, 1).repeat(BLOCK // 2, 2)


def incompressible_volume(seed: int) -> Volume:
    shape = [BLOCK * side for side in reversed(GRID)]
    return np.random.default_rng(seed).integers(0, 0x7F000000, shape, np.uint32).view(np.float32)


def cut(values: Volume, block: int, margin: int = 0) -> bytes:
    return values[tuple(slice(max(0, n * BLOCK - margin), (n + 1) * BLOCK + margin) for n in BLOCKS[block])].tobytes()


def ingest(cluster: Cluster, values: Volume) -> None:
    np.save(cluster.dir / "rot.npy", values)
    cluster.run("ingest", "--dataset", "rot", "--block", BLOCK, cluster.dir / "rot.npy")


def expect_blocks(cluster: Cluster, values: Volume) -> None:
    for block in range(len(BLOCKS)):
        answer = cluster.call("GET", BLOCK_PATH.format(block))
        assert (answer.status, answer.body) == (200, cut(values, block)), f"block {block}"


def draw(cluster: Cluster) -> Path:
    request = {
        "dataset": "rot",
        "timestep": 0,
        "limit_ms": 10_000,
        "width": 96,
        "height": 48,
        "camera": {"position": [90, -170, 80], "target": [72, 24, 16], "up": [0, 0, 1], "fov_deg": 30},
        "transfer": {"scale": "linear", "unit_length": 32, "points": [[0, 0, 0.2, 1, 0.1], [1, 1, 0.5, 0, 1]]},
    }
    answer = cluster.call("POST", "/v1/frames", afresh(request))
    assert answer.status == 200, answer.body
    (cluster.dir / "frame.png").write_bytes(answer.body)
    return cluster.dir / "frame.png"


def true_frame(cluster: Cluster) -> Json:
    """The manifest of a frame that has been checked against the reference."""
    frame = draw(cluster)
    cluster.run("verify", frame)
    return manifest_of(frame.read_bytes())


def expect_whole_frame(cluster: Cluster) -> None:
    levels = true_frame(cluster)["blocks"]["level"]
    assert len(levels) == len(BLOCKS)
    assert min(levels) >= 0


def total(cluster: Cluster, metric: str) -> float:
    return sum(holder.metrics()[metric] for holder in cluster.holders)


def stored(cluster: Cluster, kind: str) -> float:
    return total(cluster, f'dlvr_stored_bytes{{kind="{kind}"}}')


def files(holders: list[Node], *suffixes: str) -> list[Path]:
    return [path for holder in holders for path in holder.dir.iterdir() if path.suffix in suffixes]


def flip_bits(paths: list[Path], start: int, step: int) -> None:
    for path in paths:
        data = np.memmap(path, dtype=np.uint8, mode="r+")
        data[start::step] ^= 0x40
        data.flush()


def wait_for_regions(cluster: Cluster) -> int:
    """Gives the number of their files. A second look could meet one that is being moved, and count it twice."""

    def complete() -> int:
        regions = cluster.call("GET", "/v1/status").json()["regions"]
        count = len(files(cluster.holders, ".region"))
        return count if regions["copies"] == regions["wanted"] == count else 0

    return wait_for(complete, "every region to have its copies")


def test_flipped_bits_are_never_drawn_or_read_and_are_replaced(start_cluster: StartCluster) -> None:
    cluster, values = start_cluster(), volume(1)
    ingest(cluster, values)
    wait_for_regions(cluster)
    before = stored(cluster, "blocks")
    # Two of each block's three copies and every region, in every level. The tables are spared, so all stay listed.
    rotten = [holder for holder in cluster.holders if holder.group != cluster.holders[0].group]
    flip_bits(files(rotten, ".blocks") + files(cluster.holders, ".region"), start=8191, step=100)

    true_frame(cluster)
    expect_blocks(cluster, values)
    assert total(cluster, "dlvr_damaged_copies") > 0
    wait_for(lambda: stored(cluster, "blocks") == before, "the copies found damaged to be replaced")


def test_the_scrub_finds_damage_that_nobody_reads(start_cluster: StartCluster) -> None:
    cluster, values = start_cluster("--set", "scrub_period_s=1", "--set", "region_copies=0,0,0", holders=3), volume(2)
    ingest(cluster, values)
    victim, *others = cluster.holders
    before = stored(cluster, "blocks")
    victim.pause()
    flip_bits(files([victim], ".blocks"), start=0, step=1000)
    victim.resume()

    wait_for(lambda: victim.metrics()["dlvr_damaged_copies"] == len(BLOCKS), "the scrub to find every copy damaged")
    wait_for(lambda: stored(cluster, "blocks") == before, "the copies to be replaced")
    for holder in others:
        holder.kill()
    expect_blocks(cluster, values)
    expect_whole_frame(cluster)
    assert not files(cluster.holders, ".region")


def test_full_disks_refuse_uploads_and_keep_what_was_saved(start_cluster: StartCluster) -> None:
    cluster, values = start_cluster("--set", "holder.disk_mb=1", holders=3), incompressible_volume(3)
    description = {"name": "rot", "shape": [BLOCK * side for side in GRID], "block": BLOCK, "timesteps": 1}

    def upload_all() -> list[int]:
        assert cluster.call("PUT", "/v1/datasets/rot", description).status < 300
        return [cluster.call("PUT", BLOCK_PATH.format(n), cut(values, n, 8)).status for n in range(len(BLOCKS))]

    assert "FULL" not in cluster.run("status").stdout
    statuses = upload_all()
    wait_for(lambda: "FULL: the disks of 3" in cluster.run("status").stdout, "the warning", 30)
    saved = [block for block, status in enumerate(statuses) if status < 300]
    assert len(saved) > len(BLOCKS) / 2
    assert {status for status in statuses if status >= 300} == {503}
    for block in range(len(BLOCKS)):
        answer = cluster.call("GET", BLOCK_PATH.format(block))
        assert answer.body == cut(values, block) if block in saved else answer.status == 404
    assert all(holder.metrics()['dlvr_stored_bytes{kind="blocks"}'] <= 1 << 20 for holder in cluster.holders)

    assert cluster.call("DELETE", "/v1/datasets/rot").status < 300
    wait_for(lambda: not files(cluster.holders, ".blocks"), "the space to come back")
    wait_for(lambda: sum(status < 300 for status in upload_all()) >= len(saved), "the space to be used again")


@pytest.mark.parametrize(("holders", "copies", "least"), [(6, "3,10,110", 0.1), (15, "15,15,15", 0.2)])
def test_regions_add_at_most_a_quarter(start_cluster: StartCluster, holders: int, copies: str, least: float) -> None:
    """The allowance counts floats, which these voxels are on disk too. Fifteen copies of each would exceed it."""
    cluster = start_cluster("--set", f"region_copies={copies}", holders=holders)
    ingest(cluster, incompressible_volume(4))
    wait_for_regions(cluster)
    assert least < stored(cluster, "regions") / stored(cluster, "blocks") <= 0.25


def test_frames_need_no_regions_and_they_are_made_again(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    ingest(cluster, volume(4))
    wait_for_regions(cluster)
    # The allowance is of the blocks as floats, each level with a border of one voxel where it has a neighbour.
    voxels = sum(np.prod([side * (BLOCK >> level) + 2 * (side - 1) for side in GRID]) for level in range(4))
    assert 0 < stored(cluster, "regions") <= 0.25 * 3 * 4 * voxels

    # Behind the holders' backs, so that they still announce them.
    for path in files(cluster.holders, ".region"):
        path.unlink()
    expect_whole_frame(cluster)

    for holder in cluster.holders:
        holder.restart()
    cluster.wait_until_serving()
    expect_whole_frame(cluster)
    wait_for_regions(cluster)
    expect_whole_frame(cluster)


def test_a_lost_holders_regions_are_replaced_and_the_surplus_goes_when_it_returns(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=1", "--set", "region_copies=2,2,2")
    ingest(cluster, volume(7))
    copies = wait_for_regions(cluster)
    lost = max(cluster.holders, key=lambda holder: len(files([holder], ".region")))
    others = [holder for holder in cluster.holders if holder is not lost]
    lost.kill()
    wait_for(lambda: len(files(others, ".region")) == copies, "the lost regions to be made again")

    lost.restart()
    wait_for(lambda: len(files(cluster.holders, ".region")) == copies, "the surplus to be dropped")
    expect_whole_frame(cluster)


def test_a_new_holder_takes_a_share_of_the_regions(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=1", "--set", "region_copies=3,2,2", "--slowdown", "2:2")
    newcomer = cluster.holders[0]
    newcomer.kill()
    cluster.run("synth", "--dataset", "nova", "--shape", "288,96,64", "--block", BLOCK)
    copies = wait_for_regions(cluster)
    newcomer.restart()
    wait_for(lambda: len(files([newcomer], ".region")) >= copies / len(cluster.holders) / 3, "it to fill")
    assert wait_for_regions(cluster) == copies


def test_a_recreated_dataset_never_shows_the_old_one(start_cluster: StartCluster) -> None:
    cluster, old, new = start_cluster(), volume(5), volume(6)
    # Coded sizes depend on the voxels, so the new one is first measured by itself.
    ingest(cluster, new)
    wait_for_regions(cluster)
    one_dataset = stored(cluster, "blocks"), stored(cluster, "regions")
    assert cluster.call("DELETE", "/v1/datasets/rot").status < 300

    ingest(cluster, old)
    wait_for_regions(cluster)
    expect_whole_frame(cluster)
    sleeper = cluster.holders[0]
    sleeper.kill()

    assert cluster.call("DELETE", "/v1/datasets/rot").status < 300
    ingest(cluster, new)
    sleeper.restart()
    cluster.wait_until_serving()
    expect_blocks(cluster, new)
    expect_whole_frame(cluster)
    wait_for(
        lambda: (stored(cluster, "blocks"), stored(cluster, "regions")) == one_dataset,
        "the old dataset's space to come back",
    )


def test_regions_from_before_old_images_are_never_drawn(start_cluster: StartCluster) -> None:
    """The images have the dataset, and its blocks are lost, so other voxels can be saved under the same id."""
    cluster = start_cluster()
    description = {"shape": [BLOCK * side for side in GRID], "block": BLOCK, "timesteps": 1}
    assert cluster.call("PUT", "/v1/datasets/rot", description).status < 300
    take_images(cluster)
    ingest(cluster, volume(8))
    wait_for_regions(cluster)
    sleeper = max(cluster.holders, key=lambda holder: len(files([holder], ".region")))
    stale = files([sleeper], ".region")

    cluster.down()
    for file in files(cluster.holders, ".blocks") + files(cluster.holders, ".receipts"):
        file.unlink()
    others = [holder for holder in cluster.holders if holder is not sleeper]
    put_images_back(cluster, others)
    ingest(cluster, volume(9))
    for holder in others:
        holder.kill()
    sleeper.restart()
    cluster.wait_until_serving()
    frame = draw(cluster)  # Only the sleeper's regions could fill it.
    for holder in others:
        holder.restart()
    cluster.wait_until_serving()
    cluster.run("verify", frame)
    wait_for(lambda: not any(path.exists() for path in stale), "the stale regions to be dropped")
    wait_for_regions(cluster)
