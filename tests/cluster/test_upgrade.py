"""What each release stored opens whole in this build. record_release.py made the archives."""

from __future__ import annotations

import json
import shutil
from pathlib import Path

import numpy as np
import pytest

from catalog_records import records
from harness import Answer, Cluster, StartCluster, dlvr, manifest_of, wait_for
from record_release import BLOCK, DRAINED, DRAINING, GRID, mesh_of
from test_revocations_at_upgrades import DIRECTORY, ask_etcd
from test_seams import is_unchecked
from uploads import Noise, copies_on, status_of

RELEASES = Path(__file__).with_name("releases")
FORMAT = DIRECTORY + "recall/format"
WITHOUT_DRAINS = "0.1.0", "0.2.0"
BEFORE_0_5_0 = "0.1.0", "0.2.0", "0.3.0", "0.4.0"
BEFORE_0_6_0 = *BEFORE_0_5_0, "0.5.0"
ALL = *BEFORE_0_6_0, "0.6.0"


def fill_holders(cluster: Cluster, stored: Path) -> None:
    for holder in cluster.holders:
        holder.wipe()
        shutil.copytree(stored / holder.id, holder.dir, dirs_exist_ok=True)


def adopt(cluster: Cluster, stored: Path) -> None:
    """etcd's own files name their peers' ports, so the catalog comes as a back-up, less the signs of a restore."""
    cluster.down()
    cluster.restore(stored / "catalog.db")
    for member in cluster.catalog:
        member.restart()
    if not ask_etcd(cluster, "get", "--keys-only", DIRECTORY + "origin"):
        wait_for(lambda: ask_etcd(cluster, "get", "--keys-only", DIRECTORY + "tokens-void"), "the members' mark")
    for key in "identity", "lost", "tokens-void", "epoch", "holder-list", "names-in-doubt":
        ask_etcd(cluster, "del", DIRECTORY + key)
    cluster.gateways[0].wipe()
    fill_holders(cluster, stored)
    cluster.up()


def regions_are_whole(cluster: Cluster) -> bool:
    regions = status_of(cluster)["regions"]
    return bool(regions["copies"] == regions["wanted"] > 0)


def expect_true_frame(cluster: Cluster, token: str, level: int) -> None:
    request = {"dataset": "whole", "width": 96, "height": 48, "limit_ms": 10_000, "full_detail": level == 0}

    def answers_after_the_margins_check() -> list[Answer]:
        answer = cluster.call("POST", "/v1/frames", request, token=token)
        return [] if is_unchecked(answer) else [answer]

    (answer,) = wait_for(answers_after_the_margins_check, "the margins to be compared")
    assert answer.status == 200, answer
    assert set(manifest_of(answer.body)["blocks"]["level"]) == {level}
    (cluster.dir / "frame.png").write_bytes(answer.body)
    cluster.run("verify", cluster.dir / "frame.png")


def expect_all_blocks(cluster: Cluster, values: np.ndarray) -> None:
    for dataset, grid in ("whole", GRID), ("partial", (1, 1, 1)):
        for block, corner in enumerate(np.ndindex(grid)):
            path = f"/v1/datasets/{dataset}/timesteps/0/blocks/{block}"
            voxels = values[tuple(slice(n * BLOCK, (n + 1) * BLOCK) for n in corner)].tobytes()
            assert cluster.call("GET", path).body == voxels, path
            assert len(cluster.call("GET", f"{path}/holders").json()) == 3, path


def expect_descriptions_and_meshes(cluster: Cluster, stored: Path) -> None:
    assert cluster.call("GET", "/v1/datasets").json() == json.loads((stored / "datasets.json").read_text())
    for name, factor in ("mesh", 1), ("mesh-copy", 1), ("mesh-twice", 2):
        mesh = mesh_of(cluster, name)
        assert mesh.get_tree().json()["split"] == mesh.split
        for leaf in mesh.ids:
            voxels = factor * np.frombuffer(mesh.cut(leaf), "<f4")
            assert cluster.call("GET", f"{mesh.step}/blocks/{leaf}").body == voxels.tobytes()


@pytest.mark.parametrize("release", ALL)
def test_what_a_release_stored_opens_whole(start_cluster: StartCluster, tmp_path: Path, release: str) -> None:
    shutil.unpack_archive(RELEASES / f"{release}.tar.xz", tmp_path)
    values, token = np.load(tmp_path / "values.npy"), (tmp_path / "kept.token").read_text()
    cluster = start_cluster()
    adopt(cluster, tmp_path)

    names = [entry["name"] for entry in cluster.call("GET", "/v1/datasets", token=token).json()]
    if release in BEFORE_0_6_0:
        assert names == (["partial", "whole"] if release in BEFORE_0_5_0 else ["partial", "rounded", "whole"])
    else:
        expect_descriptions_and_meshes(cluster, tmp_path)
    assert cluster.call("GET", "/v1/datasets", token=(tmp_path / "revoked.token").read_text()).status == 401
    assert records(cluster.catalog[0], FORMAT)[FORMAT][:1] > b"2", "which stops that release's gateways"
    expect_all_blocks(cluster, values)
    assert "sealed" not in cluster.run("recover", check=False).stdout
    expect_true_frame(cluster, token, level=0)
    if release in BEFORE_0_5_0:
        wait_for(lambda: "examined timestep 0 of partial" in cluster.gateways[0].log.read_text(), "its blocks' hashes")
    else:
        rounded = cluster.call("POST", "/v1/frames", {"dataset": "rounded", "width": 32, "limit_ms": 50_000})
        assert rounded.status == (200 if release in BEFORE_0_6_0 else 409), "as that release answered"
    if release not in WITHOUT_DRAINS:
        cluster.run("drain", DRAINING)
        wait_for(lambda: DRAINED in cluster.revoked(), "the earlier drain to be made final")

    cluster.down()
    cluster.up("--set", "schedule=level:3")
    wait_for(lambda: regions_are_whole(cluster), "the regions")
    expect_true_frame(cluster, token, level=3)
    Noise(cluster).put_all().wait_until_whole()
    for holder in cluster.holders:
        assert holder.metrics()["dlvr_damaged_copies"] == 0
        identity, released = ((folder / "identity").read_bytes() for folder in (holder.dir, tmp_path / holder.id))
        assert identity[:16] == b"DLVS\4\0\0\0" + released[8:16], "the same store, in a version that 0.5.0 refuses"

    packs = [node.dir / path.name for node in cluster.holders for path in (tmp_path / node.id).glob("*.blocks")]
    if release in BEFORE_0_6_0:
        wait_for(lambda: not any(path.exists() for path in packs), "the packs to be converted")
    cluster.down()
    cluster.up("--set", "schedule=level:0")
    expect_all_blocks(cluster, values)
    expect_true_frame(cluster, token, level=0)


@pytest.mark.parametrize("release", ALL)
def test_a_releases_back_up_restores_whole(start_cluster: StartCluster, tmp_path: Path, release: str) -> None:
    shutil.unpack_archive(RELEASES / f"{release}.tar.xz", tmp_path)
    cluster = start_cluster()
    cluster.down()
    cluster.restore(tmp_path / "catalog.db")
    if release not in BEFORE_0_5_0:  # Its back-up names its own site, so this cluster stands for a new one.
        cluster.gateways[0].wipe()
    fill_holders(cluster, tmp_path)
    cluster.up()
    cluster.list_holders()
    wait_for(lambda: not status_of(cluster)["recovering"], "the catalog to recover")
    expect_all_blocks(cluster, np.load(tmp_path / "values.npy"))
    if release not in BEFORE_0_6_0:
        expect_descriptions_and_meshes(cluster, tmp_path)
    for token in "kept.token", "revoked.token":
        assert cluster.call("GET", "/v1/datasets", token=(tmp_path / token).read_text()).status == 401


def test_holders_that_0_3_0_drained_are_not_filled_again(start_cluster: StartCluster, tmp_path: Path) -> None:
    shutil.unpack_archive(RELEASES / "0.3.0.tar.xz", tmp_path)
    cluster = start_cluster("--set", "cluster_edge=1")
    adopt(cluster, tmp_path)
    Noise(cluster).put_all()
    assert [copies_on(cluster, cluster.node(name)) for name in (DRAINED, DRAINING)] == [0, 0]
    assert wait_for(cluster.revoked, "the drain that had ended to be made final") == [DRAINED]
    cluster.run("drain", "--cancel", DRAINING)
    Noise(cluster, name="later").put_all()
    assert copies_on(cluster, cluster.node(DRAINED)) == 0 < copies_on(cluster, cluster.node(DRAINING))


def test_this_build_does_not_pass_for_a_release() -> None:
    """Or `dlvr up` would add nodes to a cluster that still runs that release."""
    released = [archive.name.removesuffix(".tar.xz") for archive in RELEASES.glob("*.tar.xz")]
    assert sorted(released) == list(ALL) and dlvr("--version").stdout.strip() not in released
