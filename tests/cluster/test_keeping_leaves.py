"""A refined timestep's tree is as durable as its leaves, and those as any blocks."""

import shutil

import pytest

import dlvr
from catalog_records import HOMES, SUMMARIES, lose_catalog, records
from harness import etcdctl, wait_for
from leaves import Leaves, towards_the_corner
from test_drain import retire, start_from
from test_forgetful_catalog import only_these_run, pass_images_off_as_a_power_cut, put_images_back, take_images
from test_recovery import await_recovery, datasets_of
from test_rival_evidence import lose_catalog_with_all_holders_up
from test_unheard_holders import NO_REPAIR
from uploads import block_bytes_on


def notes_on(holders):
    return [path for holder in holders for path in holder.dir.glob("*.tree")]


def load_run(cluster):
    """Timesteps that are whole, unsplit, begun, and not begun. The fifth has no tree."""
    steps = [Leaves(cluster, towards_the_corner(tiers), timestep=n) for n, tiers in enumerate((9, 0, 2, 3))]
    steps[0].create(timesteps=5)
    return [step.put_all(count) for step, count in zip(steps, (None, None, 5, 0), strict=True)]


def assert_run_is_back(cluster, steps, name="mesh"):
    assert datasets_of(cluster)[name]["ready"] == [0, 1]
    for step, count in zip(steps, (None, None, 5, 0), strict=True):
        step.step = step.step.replace("mesh", name)
        assert step.saved() == list(step.ids[:count])
        step.assert_reads_back(step.ids[:count])
    assert cluster.call("GET", f"/v1/datasets/{name}/timesteps/4/leaves").status == 404


@pytest.mark.parametrize("loss", ["wiped", "restored"])
def test_trees_and_leaves_outlast_the_catalog_and_go_on_in_a_copy(start_cluster, loss):
    cluster = start_cluster()
    Leaves(cluster, towards_the_corner(0)).create(timesteps=5)
    cluster.back_up(cluster.dir / "old.db")
    steps = load_run(cluster)
    summaries = records(cluster.catalog[0], SUMMARIES)
    if loss == "wiped":
        lose_catalog(cluster, restart_holders=True)
    else:
        start_from(cluster, cluster.dir / "old.db")
    await_recovery(cluster)
    assert_run_is_back(cluster, steps)
    assert records(cluster.catalog[0], SUMMARIES) == summaries

    assert steps[3].put_tree().status == steps[2].put(0).status == 200
    for refused in Leaves(cluster, towards_the_corner(1), timestep=4).put_tree(), steps[2].put(5):
        assert (refused.status, refused.json()["reason"]) == (409, "sealed")
    cluster.run("dataset copy", "mesh", "onward")
    assert_run_is_back(cluster, steps, "onward")
    steps[2].put_all().assert_reads_back()

    cluster.run("dataset delete", "mesh")
    cluster.run("dataset delete", "onward")
    wait_for(lambda: not notes_on(cluster.holders) and not any(map(block_bytes_on, cluster.holders)), "all to go")


def test_a_backup_has_the_trees(start_cluster):
    cluster = start_cluster(holders=3)
    steps = load_run(cluster)
    cluster.back_up(cluster.dir / "new.db")
    for holder in cluster.holders:
        holder.kill()
    for note in notes_on(cluster.holders):
        note.unlink()
    for holder in cluster.holders:
        holder.restart()
    start_from(cluster, cluster.dir / "new.db")
    await_recovery(cluster)
    assert_run_is_back(cluster, steps)


def test_a_tree_alone_shows_that_the_catalog_has_gone_back(start_cluster):
    cluster = start_cluster(holders=3)
    mesh = Leaves(cluster, towards_the_corner(2)).create()
    take_images(cluster)
    assert mesh.put_tree().status == 200
    put_images_back(cluster, cluster.holders)
    await_recovery(cluster)
    assert Leaves(cluster, towards_the_corner(1)).put_tree().status == 409
    assert mesh.get_tree().json() == {"split": mesh.split}


def test_trees_follow_repair_and_drains_to_holders_that_never_had_them(start_cluster):
    cluster = start_cluster("--set", "repair_grace_s=1", holders=3)
    steps = load_run(cluster)
    cluster.up("--holders", 6)
    first = cluster.holders[:3]
    first[0].wipe()
    steps[0].wait_until_whole()
    for holder in first[1:]:
        retire(cluster, holder)
    first[0].restart()
    lose_catalog(cluster)
    cluster.run("recover", "--write-off", ",".join(holder.id for holder in first[1:]), check=False)
    await_recovery(cluster)
    assert_run_is_back(cluster, steps)


def test_damaged_notes_of_trees_are_replaced(start_cluster):
    cluster = start_cluster("--set", "scrub_period_s=2", "--set", "orphan_age_s=2", holders=3)
    load_run(cluster)
    wait_for(lambda: len(notes_on(cluster.holders)) == 12, "the notes")
    notes = {path: path.read_bytes() for path in notes_on(cluster.holders)}
    for path, sound in notes.items():
        path.write_bytes(sound[:-1] + bytes([sound[-1] ^ 1]))
    wait_for(lambda: all(path.read_bytes() == sound for path, sound in notes.items()), "good notes")


def test_leaves_wait_for_a_tree_that_no_holder_can_read(start_cluster):
    cluster = start_cluster(holders=3)
    mesh = Leaves(cluster, towards_the_corner(2)).create().put_all()
    cluster.gateways[0].kill()
    notes = {path: path.read_bytes() for path in notes_on(cluster.holders)}
    for path in notes:
        path.write_bytes(b"damaged")
    lose_catalog(cluster)
    report = cluster.run("recover", check=False)
    assert report.returncode != 0 and "its tree could not be read" in report.stdout + report.stderr
    path, sound = notes.popitem()
    path.write_bytes(sound)
    await_recovery(cluster)
    mesh.assert_reads_back()


def test_leaves_that_are_on_no_record_are_handed_on(start_cluster):
    cluster = start_cluster(*NO_REPAIR, holders=3)
    Leaves(cluster, towards_the_corner(4)).create().put_all()
    one_copy = block_bytes_on(cluster.holders[1])
    cluster.up("--holders", 5)
    cluster.gateways[0].kill()
    (page,) = (key for key in records(cluster.catalog[0], HOMES) if not key.endswith("/"))
    wait_for(lambda: etcdctl(cluster.catalog[0], "del", page).returncode == 0, "the record to go")
    cluster.holders[0].wipe()  # No recovery takes two copies without a receipt by itself.
    for receipts in cluster.dir.glob("data/*/*.receipts"):
        receipts.unlink()
    for node in cluster.holders[0], cluster.gateways[0]:
        node.restart()
    cluster.wait_until_serving()
    retire(cluster, cluster.holders[1])
    assert sum(block_bytes_on(holder) for holder in cluster.holders if holder.running) == 2 * one_copy


def test_rival_trees_are_kept_until_the_admin_chooses(start_cluster):
    cluster = start_cluster(*NO_REPAIR)
    early, late = Leaves(cluster, towards_the_corner(3)).create(), Leaves(cluster, towards_the_corner(1), seed=2)
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    early.put_all()
    pass_images_off_as_a_power_cut(cluster, cluster.holders[3:])
    late.put_all()
    packs = list(cluster.dir.glob("data/*/*.blocks"))

    assert "rival trees" in lose_catalog_with_all_holders_up(cluster)
    assert late.get_tree().status == 409
    cluster.run("recover", "--prefer", cluster.holders[0].id, check=False)
    early.assert_reads_back()
    assert all(pack.exists() for pack in packs)


def test_leaves_with_no_description_come_back_as_a_refined_dataset(start_cluster):
    cluster = start_cluster(holders=3)
    mesh = Leaves(cluster, towards_the_corner(2)).create().put_all()
    dataset_id = datasets_of(cluster)["mesh"]["id"]
    for node in cluster.gateways + cluster.holders:
        node.kill()
    for note in cluster.dir.glob("data/*/*.dataset"):
        note.unlink()
    lose_catalog(cluster, restart_holders=True)
    cluster.run(
        "recover", "--describe", dataset_id, "--name", "mesh", "--origin", "0,0,0", "--spacing", "1,1,1", check=False
    )
    assert datasets_of(cluster)["mesh"]["refined"]
    mesh.assert_reads_back()


def test_leaves_are_sliced_and_reduced_from_spare_copies(start_cluster):
    cluster = start_cluster("--set", "cluster_edge=2", holders=9)
    mesh = Leaves(cluster, towards_the_corner(1), shape=(16, 16, 16)).create().put_all()
    client, voxels = dlvr.Client.local(cluster.dir), f"{mesh.step}/voxels?tier=1"
    before = cluster.call("GET", voxels)
    homes = mesh.holders(0)
    spare = next(holder for holder in cluster.holders if holder not in homes)
    for node in *cluster.catalog, *homes, spare:  # So nothing can record the spare copies, or drop them.
        node.kill()
    for pack in homes[0].dir.glob("*.blocks"):
        shutil.copy(pack, spare.dir)
    spare.restart()
    wait_for(lambda: cluster.call("GET", f"{mesh.step}/blocks/0").status == 200, "the spare copies")
    assert before.status == 200 and cluster.call("GET", voxels).body == before.body
    assert client.statistics("mesh", timestep=0).count == 32**3
