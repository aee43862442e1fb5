"""A mesh's levels, masks and own cells are found from its grids, whatever yt takes them for."""

from __future__ import annotations

import h5py
import numpy as np
import pytest
import yt
from mesh_files import flash_uniform
from patch_files import forgotten_offsets, mesh_blocks, patches  # noqa: F401
from test_mesh_leaves import DENSITY, Loaded
from test_yt import in_pieces

from dlvr import BadVolume, from_yt
from dlvr.readers.boxes import covering


def slope(x, y, z=0):
    return 1 + x + 2 * y + z


def middles(shape, ratios):
    """Each level refines the middle half of the last."""
    sizes = np.cumprod([shape, *ratios], axis=0)[1:]
    return [(ratios[n], [(it // 2 - it // 2 ** (n + 2), it // 2 + it // 2 ** (n + 2))]) for n, it in enumerate(sizes)]


@pytest.mark.parametrize("ratios", [[(2, 2, 1)], [(1, 4, 2)], [(4,) * 3, (2,) * 3], [(2, 1, 2), (2, 2, 1)]])
def test_ratios_may_differ_by_axis_and_by_level(tmp_path, ratios):
    inputs = f"AMReX git hash: 24.01\namr.ref_ratio = {' '.join(str(it[0]) for it in ratios)}\n"
    mass, _ = patches(
        run := tmp_path / "plt", [0] * 3, [1] * 3, [8] * 3, middles([8] * 3, ratios), slope, job_info=inputs
    )
    for max_tier in None, 0:
        assert Loaded(str(run), periodic="", max_tier=max_tier).integral() == pytest.approx(mass)
    for level in range(len(ratios) + 1):
        volume = from_yt(run, DENSITY, level, periodic="")
        assert volume.shape[::-1] == tuple(np.prod([[8] * 3, *ratios[:level]], axis=0))
        assert in_pieces(volume, 32).mean(dtype=float) == pytest.approx(mass)


def test_a_gradient_is_refused_where_ratios_differ_by_axis(tmp_path):
    patches(run := tmp_path / "plt", [0] * 3, [1] * 3, [8] * 3, middles([8] * 3, [(2, 2, 1)]), slope)
    with pytest.raises(BadVolume, match="refines by 2"):
        from_yt(run, ("gas", "density_gradient_z"), periodic="")


@pytest.mark.parametrize("offset", [0, 4])
@pytest.mark.parametrize("ratios", [(2, 1), (1, 2), (2, 2)])
@pytest.mark.parametrize("geometry", ["cylindrical", "spherical"])
def test_a_curved_plotfile_with_unequal_ratios_or_an_offset(tmp_path, geometry, ratios, offset):
    run = tmp_path / "plt"
    mass, _ = patches(run, [1, 0.7], [2, 2.2], [8, 8], middles([8, 8], [ratios]), slope, geometry, offset)
    loaded = Loaded(str(run), max_tier=0)
    assert loaded.integral() == pytest.approx(mass, rel=0.01)


def test_one_plotfiles_offset_does_not_move_anothers_gradient(tmp_path):
    for offset in 0, 3:
        patches(tmp_path / f"plt{offset}", [0] * 3, [1] * 3, [8] * 3, [], slope, offset=offset)
    plain, shifted = (yt.load(tmp_path / name) for name in ("plt0", "plt3"))
    values = in_pieces(from_yt(plain, ("gas", "density_gradient_y"), periodic=""))
    np.testing.assert_allclose(values[1:-1, 1:-1, 1:-1], 2, rtol=1e-6)
    with pytest.raises(BadVolume, match="numbered from 0"):
        from_yt(shifted, ("gas", "density_gradient_y"), periodic="")


@pytest.mark.parametrize("growth", [np.linspace, np.geomspace])
@pytest.mark.parametrize("depth", [1, 8])
@pytest.mark.parametrize("geometry", ["cartesian", "spherical"])
def test_ghost_zones_are_cut_off(tmp_path, geometry, depth, growth):
    faces = growth(1, 3, 17), np.linspace(0, np.pi, 9), np.linspace(0, 2 * np.pi, depth + 1)
    for ghosts in 0, 3:
        mesh_blocks(tmp_path / f"{ghosts}.athdf", faces, np.array([8, 4, depth]), slope, geometry, ghosts)
    bare, padded = (Loaded(str(tmp_path / f"{ghosts}.athdf"), periodic="", max_tier=0) for ghosts in (0, 3))
    np.testing.assert_array_equal(padded.voxels()[2], bare.voxels()[2])


def test_a_plotfiles_ghost_zones_are_refused(tmp_path):
    patches(run := tmp_path / "plt", [0] * 3, [1] * 3, [4] * 3, [], slope)
    head = (cells := run / "Level_0" / "Cell_D_0").read_bytes().split(b"\n")[0]
    cells.write_bytes(head.replace(b"(0,0,0) (3,3,3)", b"(-1,-1,-1) (4,4,4)") + b"\n" + np.arange(6.0**3).tobytes())
    with pytest.raises(BadVolume, match="ghost zones"):
        Loaded(str(run), periodic="")


def test_flashs_blocks_are_placed_beyond_the_reach_of_float32(tmp_path):
    flash_uniform(path := tmp_path / "a_hdf5_plt_cnt_0001", np.ones((8, 8, 8), "f4"), (1, 1, 1))
    octants, levels, corners, parents = np.indices((2, 2, 2)).reshape(3, 8).T[:, ::-1], [1], [np.zeros(3)], [0]
    for level in range(1, 25):
        corners += list(corners[parents[-1]] + octants * 8 / 2**level)
        levels += [level + 1] * 8
        parents.append(len(levels) - 1 - 5 * level % 8)
    links, sides = np.full((len(levels), 15), -1), 16 / 2.0 ** np.array(levels)
    links[parents[:-1], 7:] = np.arange(2, len(levels) + 1).reshape(-1, 8)
    with h5py.File(path, "a") as file:
        scalars = file["integer scalars"][:]
        scalars["value"][np.char.startswith(scalars["name"], b"globalnumblocks")] = len(levels)
        own = {"integer scalars": scalars, "refine level": levels, "gid": links, "node type": 1 + (links[:, -1] > 0)}
        own["bounding box"] = np.stack([corners, corners + sides[:, None]], axis=2).astype("f4")
        own["dens"] = np.broadcast_to(np.float32(sides**-3)[:, None, None, None], (len(levels), 8, 8, 8))
        for name, values in own.items():
            del file[name]
            file[name] = values
    assert Loaded(str(path), periodic="").integral() == pytest.approx(7 * 24 + 1)


def test_other_cells_beyond_the_domain_are_refused():
    grid = {"left_edge": [-0.25, 0, 0], "right_edge": [1, 1, 1], "level": 0, "dimensions": [5, 4, 4]}
    run = yt.load_amr_grids([grid | {"density": (np.ones((5, 4, 4)), "g/cm**3")}], [4] * 3)
    with pytest.raises(BadVolume, match="ghost zones"):
        Loaded(run)


@pytest.mark.parametrize("seed", range(5))
def test_all_boxes_that_cover_others_are_found(seed):
    random = np.random.default_rng(seed)
    lows, counts, levels = random.integers(0, 40, (99, 3)), random.integers(1, 14, (99, 3)), random.integers(0, 2, 99)
    highs = lows + counts
    is_pair = np.all((lows[:, None] < highs) & (highs[:, None] > lows), axis=2) & (levels[:, None] < levels)
    assert sorted(zip(*covering(levels, lows / 7, highs / 7, counts), strict=True)) == list(
        map(tuple, np.argwhere(is_pair))
    )
