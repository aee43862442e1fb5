"""A refined dataset's grids, ranges and planes hold all that counts, also when a series moves to another gateway."""

from __future__ import annotations

import json

import numpy as np
import pytest

import dlvr
from dlvr.reduction_call import _Call


def ramp(shape, tiers, **options):
    """It is refined in its low corner."""
    tree = dlvr.Tree(shape, 16, lambda tier, places: (tier < tiers) & ~places.any(axis=1))
    return dlvr.from_leaves(tree, lambda leaf: 1 + sum(tree.centres(leaf)), **options)


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(holders=3)


@pytest.fixture(scope="module")
def client(cluster):
    with dlvr.Client.local(cluster.dir) as client:
        client.upload("blast", *(ramp((32, 32, 32), tiers) for tiers in (2, 1, 0)), progress=False)
        client.upload("wall", ramp((50, 50, 50), 3), progress=False)
        yield client


@pytest.mark.parametrize(
    "asked",
    [
        {"kind": "statistics"},
        {"kind": "profile"},
        {"kind": "projection"},
        {"kind": "projection", "axis": [1, 1, 0], "box": {"min": [0.4] * 3, "max": [3.6] * 3}},
        {"kind": "statistics", "box": {"min": [0.1] * 3, "max": [0.2] * 3}},
    ],
)
def test_the_rest_of_a_series_is_as_it_would_have_been(cluster, client, asked):
    def lines(request):
        answer = cluster.call("POST", "/v1/reductions", request | {"binary": False, "progress": False})
        assert answer.status == 200, answer.body
        return [json.loads(line) for line in answer.body.splitlines()]

    def last(found):
        own = [line for line in found if line["timestep"] == 2]
        return [{key: it[key] for key in it.keys() - {"timesteps", "description"}} for it in own]

    call = _Call(request := asked | {"dataset": "blast", "timesteps": "all"}, None)
    whole = lines(request)
    for line in whole:
        if line["timestep"] < 2:
            call.take(json.dumps(line).encode())
    rest = lines(json.loads(call.body()))
    assert {line["timestep"] for line in rest} == {2} and last(rest) == last(whole)


@pytest.mark.parametrize("change", [{"shape": [1, 2]}, {"plane": {"width": [3, 3]}}, {"min": [1, 0, 0]}])
def test_pictures_on_two_grids_are_no_series(change):
    call = _Call({}, None)
    first = {"status": "ok", "timestep": 0, "timesteps": [0, 1], "shape": [1, 1], "min": [0, 0, 0]}
    for line in first, first | {"timestep": 1} | change:
        call.take(json.dumps(line | {"status": "part", "first": [0, 0], "size": line["shape"]}).encode())
        call.take(json.dumps(line).encode())
    with pytest.raises(dlvr.Unreachable):
        call.results()


@pytest.mark.parametrize("by", ["x", "radius"])
@pytest.mark.parametrize("level", [2, 3])
def test_an_automatic_range_holds_the_coarse_voxels_at_a_face(client, by, level):
    assert client.profile("wall", by=by, level=level).count.sum() == client.statistics("wall", level=level).count


def test_a_plane_holds_the_coarse_voxels_of_its_box_and_no_more(client):
    box = {"low": (30.4,) * 3, "high": (33.6,) * 3}
    picture = client.project("wall", (1, 1, 0), pixels=400, **box)
    left, right, bottom, top = picture.extent
    mass = picture.values.mean() * (right - left) * (top - bottom)
    assert mass == pytest.approx(client.statistics("wall", **box).integral, rel=0.01)
    # The centre of a voxel of tier 0 is in this box, but only finer leaves are.
    deep = client.project("wall", (1, 1, 0), low=(0.375,) * 3, high=(0.625,) * 3)
    assert np.ptp(deep.extent[2:]) == pytest.approx(0.25)


def test_the_same_leaves_in_another_tree_are_other_data(client):
    def identity(name, split):
        tree = dlvr.Tree((32, 16, 16), 16, split)
        client.upload(name, dlvr.from_leaves(tree, lambda _: np.ones((16, 16, 16))), progress=False)
        return client.render(name, width=16, limit_ms=60_000).manifest["data"]

    assert identity("left", "1000000000") == identity("again", "1000000000") != identity("right", "0100000000")
