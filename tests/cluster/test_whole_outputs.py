"""A timestep is one finished output, and a load that succeeds has saved all that it was asked for."""

from __future__ import annotations

import gc
import shutil

import h5py
import numpy as np
import pytest
from plotfiles import Blocks, athdf, plotfile

import dlvr
from dlvr.upload import make_room

BLOCKS = Blocks((16, 16, 16), [], None)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(holders=3)


@pytest.fixture
def client(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("dlvr.following._QUIET_S", 0)
    with dlvr.Client.local(cluster.dir) as client:
        yield client


@pytest.fixture
def write(tmp_path):
    def write(time, value=None, name=None):
        shutil.rmtree(folder := tmp_path / (name or f"plt{time:05}"), ignore_errors=True)
        fields = dict.fromkeys(["density", "Temp", "pressure"], lambda x, y, z: value or time + 1.0)
        return plotfile(folder, BLOCKS, fields, time)

    return write


def means(client, name):
    return [client.statistics(name, timestep=timestep).mean for timestep in client.dataset(name)["ready"]]


def between_polls(monkeypatch, *actions):
    """Does one of them whenever following has nothing to do, and ends it after the last."""
    now, left = [0.0], list(actions)

    class Clock:
        def monotonic():
            return now[0]

        def sleep(_):
            now[0] += 0 if left else 100
            left and left.pop(0)()

    monkeypatch.setattr("dlvr.following.time", Clock)


def half_written(path, **layout):
    """Gives the function that writes the other half."""
    athdf(path, Blocks((32, 32, 32), [], None), {"rho": lambda x, y, z: 2.0})
    with h5py.File(path) as file:
        attributes, arrays = dict(file.attrs), {name: array[:] for name, array in file.items()}
    values, half = arrays.pop("prim"), len(arrays["Levels"]) // 2
    with h5py.File(path, "w") as file:
        file.attrs.update(attributes)
        file.update(arrays)
        file.create_dataset("prim", values.shape, "f4", **layout)[:, :half] = values[:, :half]

    def finish():
        with h5py.File(path, "r+") as file:
            file["prim"][:, half:] = values[:, half:]

    return finish


@pytest.mark.parametrize("layout", [{"chunks": True}, {}], ids=["chunks", "hole"])
def test_an_unfinished_output_is_refused_on_every_route(cluster, client, tmp_path, request, layout):
    name, path = request.node.callspec.id, tmp_path / "a.athdf"
    half_written(path, **layout)
    with pytest.raises(dlvr.BadVolume, match=r"incomplete.*--sparse"):
        client.ingest(name, path, "density")
    with pytest.raises(dlvr.BadVolume, match=r"incomplete.*--sparse"):
        client.upload(name, dlvr.from_yt(path, ("gas", "density")))
    assert cluster.call("GET", f"/v1/datasets/{name}").status == 404
    client.ingest(name, path, "density", sparse=True)
    assert means(client, name) == [1]


def test_a_hole_in_an_earlier_plotfile_is_refused_before_anything_is_made(cluster, client, write):
    cells = write(0) / "Level_0" / "Cell_D_0"
    size, _ = cells.stat().st_size, write(1)
    with cells.open("r+b") as file:
        file.truncate(200), file.truncate(size)
    with pytest.raises(dlvr.BadVolume, match=r"hole.*plt00000"):
        client.ingest("holed", "plt*", "density")
    assert cluster.call("GET", "/v1/datasets/holed").status == 404


def test_an_output_that_is_replaced_under_from_yt_is_refused(client, write):
    volume = dlvr.from_yt(write(0), ("gas", "density"))
    write(0, 9.0)
    with pytest.raises(dlvr.BadVolume, match="has changed"):
        client.upload("replaced-under", volume)


@pytest.mark.parametrize("layout", [{"chunks": True}, {"fillvalue": 0.0}], ids=["absent", "filled"])
def test_following_waits_out_a_pause(client, tmp_path, monkeypatch, request, layout):
    name = request.node.callspec.id
    between_polls(monkeypatch, lambda: None, half_written(tmp_path / "a.00000.athdf", **layout))
    with pytest.warns(UserWarning, match="waiting for the newest"):
        client.ingest(name, "a.*.athdf", "density", follow=10)
    assert means(client, name) == [2]


def test_following_waits_for_a_field_that_the_newest_output_lacks(client, tmp_path, monkeypatch):
    def write(time, name):
        athdf(tmp_path / f"a.{time:05}.athdf", BLOCKS, {name: lambda x, y, z: time + 1.0}, time)

    write(0, "rho"), write(1, "press")
    between_polls(monkeypatch, lambda: write(1, "rho"))
    with pytest.warns(UserWarning, match="waiting for the newest.*no field"):
        client.ingest("lacking", "a.*.athdf", "density", follow=10)
    assert means(client, "lacking") == [1, 2]


def test_true_zeros_are_loaded_once_the_run_has_gone_on_or_ended(client, tmp_path, monkeypatch):
    def write(time):
        athdf(tmp_path / f"a.{time:05}.athdf", BLOCKS, {"rho": lambda x, y, z: 2.0, "vel3": lambda x, y, z: 0.0}, time)

    write(0)
    seen = []
    between_polls(monkeypatch, lambda: write(1), lambda: seen.extend(means(client, "zeros")))
    with pytest.warns(UserWarning, match="stretch of zeros"):
        client.ingest("zeros", "a.*.athdf", "density", follow=10)
    assert (seen, means(client, "zeros")) == ([2], [2, 2])


@pytest.mark.parametrize(
    ("name", "again", "goes_on"), [("values", (1, 9.0), True), ("time", (7,), True), ("last", (1, 9.0), False)]
)
def test_following_stops_at_another_history(client, write, monkeypatch, name, again, goes_on):
    write(0), write(1)
    between_polls(monkeypatch, lambda: (write(*again, name="plt00001"), goes_on and write(8)))
    with pytest.raises(dlvr.BadVolume, match="plt00001 has been written again"):
        client.ingest(name, "plt*", "density", follow=10)
    assert means(client, name) == [1, 2] and client.dataset(name)["timesteps"] == 2


def test_following_passes_the_same_output_written_again_or_deleted(client, write, monkeypatch):
    first, _ = write(0), write(1)
    between_polls(monkeypatch, lambda: (shutil.rmtree(first), write(1), write(2)))
    client.ingest("same", "plt*", "density", follow=10)
    assert means(client, "same") == [1, 2, 3]


def test_following_keeps_nothing_of_a_loaded_output(client, write, monkeypatch):
    from yt.data_objects.static_output import Dataset

    def kept():
        return [it for it in gc.get_objects() if issubclass(type(it), Dataset) and "kept" in it.basename]

    write(0, name="kept0"), write(1, name="kept1")
    between_polls(monkeypatch, lambda: kept() and pytest.fail("an output is still open"))
    assert client.ingest("kept", "kept*", "density", follow=10, threads=1)[0]["ready"] == [0, 1]


def test_a_part_refuses_another_version_of_the_run(client, write):
    client.ingest("rerun", [write(0), write(1)], "density", part=(0, 2))
    with pytest.raises(dlvr.Refused) as refusal:
        client.ingest("rerun", [write(0, 5.0), write(1, 6.0)], "density", part=(1, 2))
    assert refusal.value.status == 409 and means(client, "rerun") == [1]


def test_parts_that_start_together_on_two_versions_do_not_both_succeed(client, write, monkeypatch):
    ours, theirs = [write(0), write(1)], [write(time, 5.0, f"other{time}") for time in (0, 1)]

    def room_for_both(*arguments):
        dataset = make_room(*arguments)
        monkeypatch.setattr("dlvr.runs.make_room", make_room)
        client.ingest("together", theirs, "density", part=(1, 2))
        return dataset

    monkeypatch.setattr("dlvr.runs.make_room", room_for_both)
    with pytest.raises(dlvr.Refused) as refusal:
        client.ingest("together", ours, "density", part=(0, 2))
    assert refusal.value.status == 409


def test_parts_that_start_while_the_run_grows_leave_no_hole(client, write):
    files = [write(time) for time in range(6)]
    client.ingest("grown", files[:4], "density", part=(0, 2))
    assert client.ingest("grown", files, "density", part=(1, 2))[0]["ready"] == [0, 1, 2, 3, 5]


def test_given_times_stay_with_their_outputs(client, write):
    late, early, between = write(2), write(0), write(1)
    with pytest.raises(dlvr.BadVolume, match="out of order"):
        client.ingest("timed", [late, early, between], "density", times=[1, 2, 3])
    assert client.ingest("timed", [late, early], "density", times=[2, 1])[0]["times"] == [2, 1]
    assert means(client, "timed") == [3, 1]


@pytest.mark.parametrize("follow", [False, 10])
def test_a_pattern_that_matches_nothing_is_an_error(client, write, monkeypatch, follow):
    write(0), between_polls(monkeypatch)
    with pytest.raises(dlvr.BadVolume, match=r"no output matches ptl\*"):
        client.ingest(f"slip-{follow}", ["plt*", "ptl*"], "density", follow=follow)


def test_a_refused_append_changes_no_field(client, write):
    files, two = [write(time) for time in range(3)], ["density", "Temp"]
    client.ingest("fields", files[:2], two)
    before = [it for it in client.datasets() if it["name"].startswith("fields")]
    for outputs, arrays, options in [
        (files[2:], [*two, "pressure"], {}),
        (files[2:], two, {"units": ["", "mK"], "length_units": "cm"}),
        ([files[0], write(1, 9.0, "other"), files[2]], [*two, "pressure"], {}),
    ]:
        with pytest.raises(dlvr.DlvrError):
            client.ingest("fields", outputs, arrays, append=True, **options)
        assert [it for it in client.datasets() if it["name"].startswith("fields")] == before
    assert [it["ready"] for it in client.ingest("fields", files, [*two, "pressure"])] == [[0, 1, 2]] * 3
    np.testing.assert_array_equal(means(client, "fields_pressure"), [1, 2, 3])
