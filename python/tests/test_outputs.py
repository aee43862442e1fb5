"""Which files a run's outputs are, and whether there is room to load them."""

from __future__ import annotations

import os
from types import SimpleNamespace

import h5py
import pytest
from mesh_files import ramses

import dlvr
from dlvr import room
from dlvr.readers.finished import gap_in
from dlvr.readers.outputs import files_of, later_ones, listed


@pytest.fixture
def touch(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def touch(*names):
        for name in names:
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).touch()
        return list(names)

    return touch


@pytest.mark.parametrize(
    ("form", "stranger", "given"),
    [
        ("s15_10000km_plt{0:04}", "s15_20000km_plt0001", 2),
        ("s15_10000km_plt{0:04}", "s15_20000km_plt0001", 1),
        ("run0001_plt{0:04}", "run0002_plt0002", 2),
        ("run.out1.{0:05}.athdf", "run.out2.00002.athdf", 1),
        ("DD{0:04}/data{0:04}", "DD0002/data0003", 1),
        ("job1/plt{0}", "job2/plt2", 2),
        ("output_{0:05}/info_{0:05}.txt", "output_00002/info_00002.txt~", 2),
    ],
)
def test_following_counts_on_the_number_that_changes(touch, form, stranger, given):
    *names, _ = touch(*map(form.format, range(4)), stranger)
    assert sorted(later_ones(names[given - 1], names[: given - 1])) == names[given - 1 :]


@pytest.mark.parametrize("names", [["run01_plt0001"], ["a.out1.10000.athdf"], ["plt1_t5", "plt2_t9"]])
def test_an_unclear_counter_asks_for_quotes(names):
    with pytest.raises(dlvr.BadVolume, match="in quotes"):
        later_ones(names[-1], names[:-1])


def test_a_replaced_output_is_left_out_aloud_unless_it_is_the_users_choice(touch):
    names = touch("plt1", "plt1.old.7", "plt2", "plt2.xdmf", "plt3.temp")
    with pytest.warns(UserWarning) as said:
        assert listed(names) == ["plt1", "plt2"]
    assert [str(it.message).split()[0] for it in said] == ["plt1.old.7", "plt3.temp"]
    assert listed(["plt1.old.7", "plt2"]) == ["plt1.old.7", "plt2"]
    assert listed("plt*") == ["plt1", "plt2"]


def test_an_output_is_not_its_neighbours(touch):
    names = touch("DD0010/DD0010", "DD0010/DD0010.cpu0000", "DD0010/notes", "r_10000/r_10000_1", "r_10000/r_10000_2")
    assert list(map(os.fspath, files_of(names[0]))) == names[:2]
    assert list(map(os.fspath, files_of(names[3]))) == names[3:4]
    assert touch("DD0010/DD0010.boundary.hdf") and len(files_of(names[0])) == 2
    for folder in "hdf5", "run5":
        names = touch(*(f"{folder}/plot{number}.hdf5" for number in (4, 5, 15)))
        assert [list(map(os.fspath, files_of(name))) for name in names] == [[name] for name in names]


def test_loose_links_and_bearers_of_attributes_leave_an_output_finished(tmp_path):
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        file.update(rho=[1.0, 2.0], gas=h5py.SoftLink("/none"), halos=h5py.ExternalLink("absent.h5", "/"))
        file.create_dataset("facts", (1,), "f4").attrs["gamma"] = 1.4
    assert not gap_in([path])


def test_ramses_cut_short_anywhere_is_unfinished(tmp_path):
    files = files_of(ramses(tmp_path))
    assert not gap_in(files)
    (gas,) = tmp_path.glob("*/hydro_*")
    for size in reversed(range(0, gas.stat().st_size, 4)):
        os.truncate(gas, size)
        assert "cut short" in gap_in(files), size


@pytest.mark.parametrize(
    ("line", "file"), [("0::/job/step", "job/memory.max"), ("4:memory:/job", "memory/job/memory.limit_in_bytes")]
)
def test_a_batch_jobs_memory_bounds_a_load(tmp_path, monkeypatch, touch, line, file):
    touch(file), (tmp_path / "own").write_text(f"3:cpu:/other\n{line}\n")
    monkeypatch.setattr(room, "_OWN_GROUPS", tmp_path / "own"), monkeypatch.setattr(room, "_GROUPS", tmp_path)
    tree = dlvr.Tree((256,) * 3, 32, "0" * 512)
    (tmp_path / file).write_text(f"{3 << 30}\n")
    assert room.outputs_at_once(tree, 1) == 2
    (tmp_path / file).write_text(f"{400 << 20}\n")
    with pytest.raises(dlvr.BadVolume, match=r"batch job has 0\.4 GB"):
        room.outputs_at_once(tree, 5)


def test_a_load_needs_room_for_its_temporary_files(monkeypatch):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=10**9))
    tree = dlvr.Tree((512,) * 3, 32, "0" * 4096)
    assert room.outputs_at_once(tree, 1) == 1
    with pytest.raises(dlvr.BadVolume, match=r"1\.1 GB of temporary files.*TMPDIR"):
        room.outputs_at_once(tree, 2)
