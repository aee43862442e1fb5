"""A file that is half written, or that changes, is refused in every format. A true background loads."""

import subprocess
from pathlib import Path

import h5py
import netCDF4
import numpy as np
import pytest
import zarr
from astropy.io import fits

import dlvr
from harness import DLVR
from import_routes import Routes

DENSE = 1 + np.random.default_rng(1).random((48, 48, 48), "f4")
BALL = DENSE * (np.linalg.norm(np.indices(DENSE.shape) - 24, axis=0) < 15)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(holders=3)


@pytest.fixture
def routes(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Routes(cluster)


def loads(routes, values, planes, *options):
    """Of files that were sized first, and have only these planes."""
    np.save("a.npy", values)
    Path("a.bov").write_text("DATA_FILE: a.raw\nDATA_SIZE: 48 48 48\nDATA_FORMAT: FLOAT\n")
    heads = {"a.npy": Path("a.npy").read_bytes()[: -values.nbytes], "a.raw": b""}
    for name, head in (heads | {"a.fits": fits.PrimaryHDU(values).header.tostring().encode()}).items():
        with open(name, "wb") as file:
            file.write(head)
            file.truncate(len(head) + values.nbytes + (-values.nbytes % 2880 if name == "a.fits" else 0))
            for plane in planes:
                file.seek(len(head) + plane * values[0].nbytes)
                file.write(values[plane].astype(">f4" if name == "a.fits" else "<f4"))
    status = Path("a.raw").stat()
    if len(planes) < len(values) and (status.st_blksize > 4096 or 512 * status.st_blocks >= status.st_size):
        pytest.skip("this file system does not tell what was never written")
    raw = "--shape", "48,48,48", "--type", "f4", "a.raw"
    others = (routes.python(*options, name) for name in ("a.bov", "a.fits"))
    return *routes.commands(*options, "a.npy"), routes.native(*options, *raw), *others


@pytest.mark.parametrize(
    ("values", "planes"),
    [(DENSE, range(24)), (DENSE, range(47)), (DENSE, [*range(9), *range(20, 48)]), (BALL, range(24)), (BALL, [])],
    ids=["half", "all but one", "a gap", "half of a ball", "none"],
)
def test_a_file_that_was_sized_first_must_be_filled(routes, values, planes):
    for result in loads(routes, values, planes):
        result.check_refused("incomplete", "--sparse")


def test_a_hole_shows_in_netcdf_in_vtk_and_through_a_map(routes):
    loads(routes, DENSE, planes := [*range(9), *range(20, 48)])
    routes.upload(np.load("a.npy", mmap_mode="r")).check_refused("incomplete")
    with netCDF4.Dataset("a.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.set_fill_off()
        names = [file.createDimension(name, None if name == "t" else 48).name for name in "tzyx"]
        rho = file.createVariable("rho", "f4", names)
        rho[0], rho[1, :9], rho[1, 20:] = DENSE, DENSE[:9], DENSE[20:]
    routes.upload(dlvr.open_volume("a.nc", at=0)).check(DENSE)
    routes.upload(dlvr.open_volume("a.nc", at=1)).check_refused("incomplete")
    with open("a.vtk", "wb") as file:
        file.write(b"# vtk DataFile Version 3.0\nrun\nBINARY\nDATASET STRUCTURED_POINTS\nDIMENSIONS 48 48 48\n")
        file.write(b"ORIGIN 0 0 0\nSPACING 1 1 1\nPOINT_DATA 110592\nSCALARS rho float\nLOOKUP_TABLE default\n")
        start = file.tell()
        for plane in planes:
            file.seek(start + plane * DENSE[0].nbytes)
            file.write(DENSE[plane].astype(">f4"))
    routes.python("a.vtk").check_refused("incomplete")


def test_a_copy_without_holes_needs_the_users_word(routes):
    half = DENSE * (np.arange(48) < 24)[:, None, None]
    np.save("fortran.npy", half.T)
    for result in *loads(routes, half, range(48)), *routes.commands("fortran.npy"):
        result.check_refused("incomplete", "--sparse")
    routes.upload(np.load("a.npy", mmap_mode="r")).check_refused("incomplete")
    for result in loads(routes, half, range(48), "--sparse"):
        result.check(half)


@pytest.mark.parametrize("planes", [range(48), range(10, 39)], ids=["written", "skipped"])
def test_an_empty_background_loads(routes, planes):
    values = BALL.copy()
    values[10:39, ::8, 20] = 1
    for result in loads(routes, values, planes):
        result.check(values)


@pytest.mark.parametrize("box", [np.s_[24:, :24, :24], np.s_[10:20, 39:, :]], ids=["even", "uneven"])
def test_a_box_that_one_rank_never_wrote_is_refused_without_a_hole(routes, box):
    values = DENSE.copy()
    values[box] = 0
    with h5py.File("a.h5", "w") as file:
        file["rho"] = values
    for result in *loads(routes, values, range(48)), routes.python("a.h5"):
        result.check_refused("incomplete", "--sparse")
    routes.native("--sparse", "a.npy").check(values)


def test_so_is_one_in_a_field_that_changes_sign(routes):
    values = DENSE - 1.5
    values[24:, :24, :24] = 0
    for result in loads(routes, values, range(48)):
        result.check_refused("incomplete")


def test_and_one_that_ends_where_the_field_does_so(routes):
    values = DENSE * np.arange(-23.5, 24, dtype="f4")
    values[12:24, 12:24, 12:24] = 0
    np.save("a.npy", values)
    for result in routes.commands("a.npy"):
        result.check_refused("incomplete")


Z, Y, X = np.indices(DENSE.shape)
RANK = Z // 12 * 16 + Y // 12 * 4 + X // 12
GAPS = {
    "two neighbours": np.isin(RANK, [21, 22]),
    "a machine's": np.isin(RANK, range(19, 30)),
    "both ends of a row": np.isin(RANK, [20, 23]),
    "uneven neighbours": (Z < 20) & (Y >= 39) & (X >= 10) & (X < 39),
    "all but the first": RANK > 0,
    "one between walls": (RANK == 21) | (Z < 2) | (X < 3) | (X > 44),
    "thin slabs": np.isin(Z, [8, 9]),
}
BACKGROUNDS = {
    "a cube in the middle": (np.abs(np.array([Z, Y, X]) - 23.5) < 16).all(axis=0),
    "a cylinder": np.hypot(Z - 24, Y - 24) < 12,
    "a hollow": BALL > 0,
    "hills": 12 + 4 * np.sin(X / 5) * np.sin(Y / 7) > Z,
    "buildings": (Z < 13) & (Y % 11 < 5) & (X % 14 < 5),
    "walls": (Z % 47 == 0) | (Y % 47 == 0),
    "pores": DENSE < 1.3,
    "a thin floor": Z < 3,
}


@pytest.mark.parametrize("kind", GAPS | BACKGROUNDS)
def test_both_commands_tell_several_absent_ranks_from_a_background(routes, kind):
    np.save("a.npy", values := np.where((GAPS | BACKGROUNDS)[kind], 0, DENSE))
    for result in routes.commands("a.npy"):
        if kind in GAPS:
            result.check_refused("incomplete", "--sparse")
        else:
            result.check(values)


def test_a_field_around_an_obstacle_loads(routes):
    values = DENSE.copy()
    values[:12, 18:30, 18:30] = 0
    for result in loads(routes, values, range(48)):
        result.check(values)


@pytest.mark.parametrize(
    "profile", [np.maximum(np.arange(48) - 11.5, 0), np.pad(np.ones(36), 6)], ids=["thinning out", "padded"]
)
def test_a_field_in_a_layer_loads(routes, profile):
    values = (profile[:, None, None] * (DENSE + 9)).astype("f4")
    for result in loads(routes, values, range(48)):
        result.check(values)


def test_an_absent_chunk_is_refused_though_it_reads_as_no_data(routes):
    layout = {"shape": DENSE.shape, "dtype": "f4", "chunks": (24, 48, 48)}
    zarr.open("store", "w", fill_value=np.nan, **layout)[:24] = DENSE[:24]
    for name, chunks in ("chunked.h5", layout["chunks"]), ("plain.h5", None):
        with h5py.File(name, "w") as file:
            file.create_dataset("rho", fillvalue=np.nan, **layout | {"chunks": chunks})[:24] = DENSE[:24]
    for name in "store", "chunked.h5", "plain.h5":
        routes.python(name).check_refused("--sparse")
        routes.python("--sparse", name).check(np.where(np.arange(48)[:, None, None] < 24, DENSE, np.nan))


def test_zarr_may_leave_out_the_chunks_of_a_mask(routes):
    masked = np.where(BALL > 0, BALL, np.nan)
    zarr.array(masked, chunks=8, fill_value=np.nan, store="store", write_empty_chunks=False)
    routes.python("store").check(masked)


def test_a_small_store_that_changes_after_its_second_reading_never_becomes_ready(cluster, tmp_path):
    stores = [zarr.array(DENSE, store=str(tmp_path / f"rank{n}")) for n in range(2)]
    (volume,) = dlvr.join_parts([tmp_path / "rank0", tmp_path / "rank1"], ranks=(1, 1, 2))

    def change(saved, total):
        if saved == total - 1:
            stores[0][:] = DENSE + 1

    client = dlvr.Client.local(cluster.dir)
    with pytest.raises(dlvr.BadVolume, match="has changed"):
        client.upload("stores", volume, block=16, progress=change)
    assert client.dataset("stores")["ready"] == []


def test_a_small_mapped_part_that_changes_never_becomes_ready(cluster, tmp_path):
    parts = [np.lib.format.open_memmap(tmp_path / f"rank{n}.npy", "w+", "f4", (32, 128, 128)) for n in range(2)]
    for part in parts:
        part[:] = 1
    words = "ingest", "--dir", cluster.dir, "--dataset", "parts", "--ranks", "1,1,2", "--block", "16", "--wait", "0"
    with subprocess.Popen([DLVR, *words, *(it.filename for it in parts)], stderr=subprocess.PIPE, text=True) as loader:
        while loader.poll() is None:
            parts[0][::16, ::16, ::16] += 1
        assert "has changed" in loader.stderr.read()
    assert loader.returncode == 2


def test_a_mapped_file_that_changes_never_becomes_ready(cluster, tmp_path):
    """Pages that are dirty already leave the file's time as it is."""
    state = np.lib.format.open_memmap(tmp_path / "a.npy", "w+", "f4", (128, 128, 128))
    state[:] = 1
    words = "ingest", "--dir", cluster.dir, "--dataset", "run", "--memory-mb", "1", "--wait", "0", state.filename
    with subprocess.Popen([DLVR, *words], stderr=subprocess.PIPE, text=True) as loader:
        while loader.poll() is None:
            state[::16, ::16, ::16] += 1
        assert "has changed" in loader.stderr.read()
    assert loader.returncode == 2
    assert not cluster.call("GET", "/v1/datasets/run").json().get("ready")
    assert cluster.run("recover", check=False).returncode == 3, "it warns of the timestep"
    assert not cluster.call("GET", "/v1/datasets/run").json().get("ready")
