"""Projections along any direction and oblique slices, held against NumPy and yt."""

import base64
import json
import subprocess
import sys

import numpy as np
import pytest
import unyt
import yt

import dlvr
from test_reductions import CENTRE, FIELDS, ORIGIN, SELECTIONS, SHAPE, SPACING, client, cluster, counted

__all__ = ["client", "cluster"]

VIEWS = [
    {"axis": (1, -2, 3), "pixels": 23},
    {"axis": (-5, 0.1, -0.2), "up": (0, 1, 1), "centre": CENTRE, "width": (7, 11), "pixels": (19, 13), "depth": 2.5},
    # These rays run in the faces across z, and through the edges between the others.
    {"axis": (0.1, 0.25, np.cos(np.pi / 2)), "centre": ORIGIN + SPACING * 16, "width": (1e-3, 21.7), "pixels": (1, 31)},
]


def points_of(found):
    across, up = np.meshgrid(*found.centres)
    return found.plane["centre"] + across[..., None] * found.plane["right"] + up[..., None] * found.plane["up"]


def chords(point, axis, places, spacing, depth):
    """How far a ray runs in each voxel. It asks every voxel, and does not walk."""
    low, moves = places - spacing / 2 - point, axis != 0
    ends = np.stack([low, low + spacing])[..., moves] / axis[moves]
    length = np.minimum(ends.max(0).min(-1), depth / 2) - np.maximum(ends.min(0).max(-1), -depth / 2)
    holds = (np.floor(1e-9 - low / spacing) == 0)[:, ~moves].all(-1)
    return np.where(holds & (length > 1e-10), length, 0)


@pytest.mark.parametrize(("view", "selection"), [(VIEWS[n % 3], SELECTIONS[n % 6 - n // 6]) for n in range(1, 10)])
def test_projections_are_numpys(client, view, selection):
    places, weights, values = counted("density", **selection)
    kinds = ["integral", "mean"] + ["max", "min"] * ("weight" not in selection)
    found = [client.project("density", kind=kind, **view, **selection) for kind in kinds]
    axis, spacing = np.array(found[0].plane["axis"]), SPACING * 2 ** selection.get("level", 0)
    np.testing.assert_allclose(axis, view["axis"] / np.linalg.norm(view["axis"]), atol=1e-15)
    heights, expected = places @ found[0].plane["up"], []
    for point in points_of(found[0]).reshape(-1, 3):
        near = abs(heights - point @ found[0].plane["up"]) < spacing.sum()
        lengths = chords(point, axis, places[near], spacing, view.get("depth", np.inf))
        shares, met = lengths * weights[near], values[near][lengths > 0]
        total = shares @ values[near]
        expected.append([total, total / shares.sum(), met.max(), met.min()] if met.size else [0, *[np.nan] * 3])
    assert np.count_nonzero(found[0].values) > 5
    for picture, wanted in zip(found, np.transpose(expected), strict=False):
        np.testing.assert_allclose(picture.values.ravel(), wanted, rtol=1e-9, err_msg=picture.kind)


@pytest.mark.parametrize(("name", "direction"), [("x", (2, 0, 0)), ("y", (0, -1, 0)), ("z", (0, 0, 1))])
def test_along_an_axis_it_is_the_projection_of_columns(client, name, direction):
    for kind in "integral", "max":
        columns = client.project("density", name, kind).values
        np.testing.assert_allclose(client.project("density", direction, kind).values, columns, rtol=1e-11)
        np.testing.assert_allclose(client.project("density", name, kind, depth=99).values, columns, rtol=1e-11)


@pytest.mark.parametrize("level", [0, 2])
@pytest.mark.parametrize("axis", [(1, 1, 1), (0, 0, -1), (3, -1, 0)])
def test_a_slice_has_the_voxels_that_hold_its_pixels(client, axis, level):
    found = client.slice("density", axis, ORIGIN + SPACING * 16, level=level)
    places, _, values = counted("density", level=level)
    voxels, pixels = (
        map(tuple, np.floor((each - ORIGIN) / (SPACING * 2**level) + 1e-9).reshape(-1, 3).tolist())
        for each in (places, points_of(found))
    )
    known = dict(zip(voxels, values, strict=True))
    np.testing.assert_array_equal(found.values.ravel(), [known.get(pixel, np.nan) for pixel in pixels])
    assert np.isfinite(found.values).sum() > 50
    doubled = client.slice("2 * density", axis, ORIGIN + SPACING * 16, level=level)
    np.testing.assert_array_equal(doubled.values, 2 * found.values)


@pytest.mark.filterwarnings("ignore:invalid value")
def test_they_are_yts(client):
    data = {name: np.nan_to_num(FIELDS[name][0].T.astype(float), posinf=0) for name in ("density", "heat")}
    data["heat"] *= data["density"] > 0
    box = np.stack([ORIGIN, ORIGIN + SPACING * SHAPE[::-1]], axis=1)
    loaded = yt.load_uniform_grid(data, SHAPE[::-1], "cm", box, periodicity=(False,) * 3)
    density, axis, up, centre = ("stream", "density"), [0.3, 1, -0.6], [1, 0, 0.2], CENTRE + 0.013
    view = {"up": up, "width": 8, "pixels": 40}
    found = client.slice("density", axis, centre, **view)
    has_data = np.isfinite(found.values)
    theirs = loaded.find_field_values_at_points(density, points_of(found)[has_data])
    assert has_data.mean() > 0.5 and found.values[has_data].tolist() == theirs.d.tolist()
    # yt's picture blends cells within 1% of their faces.
    theirs = loaded.cutting(axis, centre, north_vector=up).to_frb(8, 40)[density].d
    assert np.mean(found.values[has_data] == theirs[has_data]) > 0.97

    view |= {"centre": centre, "depth": 9, "width": 8 * 40 / 39}  # yt's outermost rays lie on its picture's edges.
    for kind, weight in ("integral", None), ("mean", "heat"):
        options = {"weight": weight and ("stream", weight), "north_vector": up}
        theirs = yt.off_axis_projection(loaded, centre, axis, [8, 8, 9], 40, density, **options).d.T
        found = client.project("density", axis, kind, weight=weight, **view).values
        np.testing.assert_allclose(np.nan_to_num(found), theirs, rtol=1e-9)


def test_a_close_view_comes_in_parts_though_each_block_fills_it(client):
    client.upload("rod", np.full((400, 1, 1), 2, np.float32), progress=False, block=16)
    found = client.project("rod", (1e-4, 0, 1), "mean", width=0.5, pixels=(1030, 1025))
    assert found.values.shape == (1025, 1030) and (found.values == 2).all()
    wide, narrow = (client.project("density", (1, 2, 3), width=(n / 100, 9), pixels=(n, 9)) for n in (2100, 100))
    np.testing.assert_allclose(wide.values[:, 1000:1100], narrow.values, rtol=1e-9)
    assert narrow.values.all()


def test_by_default_the_picture_has_all_that_counts(client):
    for selection in {}, {"sphere": (CENTRE, 3)}, {"level": 3}:
        found = client.project("density", (3, 2, 1), centre=ORIGIN, pixels=900, **selection)
        mass = found.values.mean() * np.prod(found.plane["width"])
        assert mass == pytest.approx(client.statistics("density", **selection).integral, rel=1e-3)


def test_figures_units_series_and_commands(cluster, client, tmp_path):
    series = client.project("density", [3, 4, 0] * unyt.km, width=80 * unyt.mm, pixels=30, timesteps="all")
    assert series.values.shape == (3, 30, 30) and series[1].extent == (-4, 4, -4, 4)
    figure = series[1].figure()
    assert figure.axes[0].get_xlabel() == "offset along (-0.8, 0.6, 0) (cm)"
    figure.savefig(tmp_path / "column.png")
    (manifest,) = dlvr.load_manifests(tmp_path / "column.png")
    part, _ = map(json.loads, cluster.call("POST", "/v1/reductions", manifest["reduction"]).body.splitlines())
    assert base64.b64decode(part["values"]) == series.values[1].tobytes()

    options = "--dataset", "density", "--axis", "3,4,0", "-o", tmp_path / "out.npy"
    cluster.run("project", *options, "--width", 8, "--pixels", "30,30", "--timesteps", "all")
    np.testing.assert_array_equal(np.load(tmp_path / "out.npy"), series.values)
    cluster.run("slice", *options, "--centre", "-1,5,30", "--up", "x")
    plane = client.slice("density", (3, 4, 0), (-1, 5, 30), up="x")
    np.testing.assert_array_equal(np.load(tmp_path / "out.npy"), plane.values)
    drawn = "--at", "-1,5,30", "--up", "x", "--dir", cluster.dir, "-o", tmp_path / "slice.png"
    subprocess.run(
        [sys.executable, "-m", "dlvr", "slice", *options[:4], *drawn], cwd=f"{dlvr.__path__[0]}/..", check=True
    )
    assert dlvr.load_manifests(tmp_path / "slice.png")[0]["sha256"] == plane.manifest["sha256"]


@pytest.mark.parametrize(
    ("changes", "status", "words"),
    [
        ({"axis": [0, 0, 0]}, 400, "no direction"),
        ({"up": [-2, -2, -2]}, 400, "along the axis"),
        ({"pixels": [20_000, 20_000]}, 413, "may have"),
        ({"width": 1e300}, 413, "may have"),
        ({"width": 1e-300}, 400, "dataset's units"),
        ({"centre": [1e300, 0, 0], "width": 1}, 400, "dataset's units"),
        ({"centre": [1.7e308, -1.7e308, 0], "pixels": 9}, 400, "dataset's units"),
        ({"depth": 0}, 400, "depth"),
        ({"kind": "slice", "depth": 1}, 400, "for a projection"),
        ({"kind": "slice", "weight": "heat"}, 400, "weight"),
        ({"kind": "profile", "axis": None, "centre": [0, 0, 0]}, 400, "for a projection"),
    ],
)
def test_bad_requests_are_refused(cluster, changes, status, words):
    request = {"kind": "projection", "dataset": "density", "axis": [1, 1, 1]}
    answer = cluster.call("POST", "/v1/reductions", request | changes)
    assert (answer.status, words in answer.json()["message"]) == (status, True), answer.body
