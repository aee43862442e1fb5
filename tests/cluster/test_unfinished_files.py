"""A file that is half written, or that changes, is refused by both commands. Zeros that it stores load."""

import subprocess
from pathlib import Path

import numpy as np
import pytest
from astropy.io import fits
from zarr_stores import save_array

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
    ("values", "planes"), [(DENSE, range(47)), (BALL, range(10, 39))], ids=["all but one", "a skipped background"]
)
def test_a_hole_needs_the_users_word(routes, values, planes):
    for result in loads(routes, values, planes):
        result.check_refused("incomplete", "--sparse")
    for result in loads(routes, values, planes, "--sparse"):
        result.check(values * np.isin(np.arange(48), planes)[:, None, None])


def test_stored_zeros_load_and_their_share_is_shown(routes):
    values = DENSE.copy()
    values[24:, :24, :24], values[:12] = 0, np.nan
    for result in loads(routes, values, range(48), "--block", 16):
        result.check(values)
        assert "timestep 0: 12.5% of the voxels are zero, and 25% have no data" in result.said


def test_an_old_checksum_needs_the_users_word(routes):
    fits.writeto("a.fits", DENSE, checksum=True)
    fits.writeto("b.fits", 2 * DENSE, fits.getheader("a.fits"))
    routes.native("b.fits").check_refused("--ignore-checksum")
    for result in routes.commands("--ignore-checksum", "b.fits"):
        result.check(2 * DENSE)


def test_a_small_store_that_changes_after_its_second_reading_never_becomes_ready(cluster, tmp_path):
    stores = [save_array(tmp_path / f"rank{n}", DENSE) for n in range(2)]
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
