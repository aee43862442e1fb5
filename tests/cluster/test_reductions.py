"""Statistics, profiles, histograms and projections, held against NumPy and yt."""

import base64
import io
import json
import socket

import numpy as np
import pytest
import unyt
import yt

import dlvr
from test_voxels import level_of

SHAPE = 37, 41, 70
ORIGIN, SPACING = np.array([-3.0, 0.1, 20.0]), np.array([0.1, 0.25, 0.7])
CENTRE = ORIGIN + SPACING * [30.5, 20.5, 17.5]
TIMES = [0.5, 2.0, 2.25]


def fields():
    """By name, with a first axis for time. Each has gaps of its own, and one has a whole block without data."""
    random = np.random.default_rng(36)
    z, y, x = np.indices(SHAPE)
    shell = [np.exp(-((np.hypot(np.hypot(x - 30, y - 20), z - 17) - 6 * time) ** 2) / 9) for time in TIMES]
    made = {
        "density": 1e-3 + np.array(shell) * random.uniform(1, 2, (3, *SHAPE)),
        "heat": random.lognormal(10, 4, (3, *SHAPE)),
        "speed": random.integers(-50, 51, (3, *SHAPE)),
    }
    made = {name: values.astype(np.float32) for name, values in made.items()}
    for values, gap in zip(made.values(), (np.nan, np.inf, -np.inf), strict=True):
        values[random.random(values.shape) < 0.03] = gap
    made["density"][:, :20, :20, 45:] = np.nan
    return made


FIELDS = fields()


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(holders=9)
    labels = {"times": TIMES, "units": "g/cm**3", "length_units": "cm", "time_units": "s"}
    with dlvr.Client.local(cluster.dir) as client:
        for name, values in FIELDS.items():
            client.upload(name, *values, progress=False, block=16, origin=ORIGIN, spacing=SPACING, **labels)
        client.upload("elsewhere", FIELDS["speed"][0], progress=False, block=16, timesteps=2)
    cluster.call("PUT", "/v1/datasets/vast", {"shape": [17_000, 17_000, 1], "block": 256, "timesteps": 1})
    return cluster


@pytest.fixture
def client(cluster):
    with dlvr.Client.local(cluster.dir) as client:
        yield client


def counted(*names, timestep=0, level=0, low=None, high=None, sphere=None, where=None, weight=None):
    """Of the voxels that count: their places, their weights, and the named fields."""
    used = {*names, *(where or {}), *([weight] if weight else [])}
    values = {name: level_of(FIELDS[name][timestep], level).astype(float) for name in used}
    places = ORIGIN + (np.stack(np.indices(values[names[0]].shape)[::-1], axis=-1) + 0.5) * (SPACING * 2**level)
    counts = np.all([np.isfinite(each) for each in values.values()], axis=0)
    counts &= np.all((places >= (-np.inf if low is None else low)) & (places < (np.inf if high is None else high)), -1)
    if sphere:
        counts &= radii(places, sphere[0]) <= sphere[1]
    for name, (least, most) in (where or {}).items():
        counts &= (values[name] >= (-np.inf if least is None else least)) & (values[name] <= most)
    weights = values[weight][counts] if weight else np.ones(counts.sum())
    return places[counts], weights, *(values[name][counts] for name in names)


def radii(places, centre):
    x, y, z = np.moveaxis(places - centre, -1, 0)
    return np.sqrt(x**2 + y**2 + z**2)


SELECTIONS = [
    {},
    {"timestep": 2, "level": 1},
    {"level": 3, "weight": "heat"},
    {"low": [-1.05, -np.inf, 30], "high": [3.3, 5.1, 1e9], "weight": "density"},
    {"sphere": (CENTRE, 3.5), "where": {"density": (None, 0.9)}},
    {"timestep": 1, "weight": "heat", "where": {"speed": (-7, 20), "heat": (1e3, np.inf)}},
]


@pytest.mark.parametrize("selection", SELECTIONS)
@pytest.mark.parametrize("name", FIELDS)
def test_statistics_are_numpys(client, name, selection):
    places, weights, values = counted(name, **selection)
    found = client.statistics(name, **selection)
    assert (found.count, found.min, found.max) == (len(values), values.min(), values.max())
    np.testing.assert_array_equal([found.min_at, found.max_at], places[[values.argmin(), values.argmax()]])
    mean, volume = np.average(values, weights=weights), SPACING.prod() * 8 ** selection.get("level", 0)
    deviation = np.sqrt(np.average((values - mean) ** 2, weights=weights))
    np.testing.assert_allclose(
        [found.mean, found.std, found.integral, found.weight, found.volume],
        [mean, deviation, (values * weights).sum() * volume, weights.sum(), len(values) * volume],
        rtol=1e-10,
    )


@pytest.mark.parametrize("selection", SELECTIONS)
def test_profiles_are_numpys(client, selection):
    places, weights, density, speed = counted("density", "speed", **selection)
    options = selection | {"where": {"speed": (None, 50)} | selection.get("where", {})}
    for keys, edges, axis in [
        (radii(places, CENTRE), np.arange(0, 16, 0.5), {"centre": CENTRE}),
        (radii(places, ORIGIN), np.geomspace(0.01, 20, 900), {"centre": ORIGIN}),
        (places[:, 1], np.linspace(1, 8, 12), {"by": "y"}),
        (speed, np.arange(-40, 41, 5), {"against": "speed"}),
    ]:
        found = client.profile("density", edges=edges, **axis, **options)
        bins = np.where(keys == edges[-1], len(edges) - 2, np.digitize(keys, edges) - 1)
        members = [bins == number for number in range(len(edges) - 1)]
        np.testing.assert_array_equal(found.count, np.histogram(keys, edges)[0])
        means = [np.average(density[each], weights=weights[each]) if each.any() else np.nan for each in members]
        np.testing.assert_allclose(found.mean, means, rtol=1e-12)
        np.testing.assert_array_equal(found.max, [density[each].max() if each.any() else np.nan for each in members])


@pytest.mark.parametrize("selection", SELECTIONS)
def test_histograms_and_phase_plots_are_numpys(client, selection):
    _, weights, speed = counted("speed", **selection)
    found, (counts, edges) = client.histogram("speed", 20, **selection), np.histogram(speed, 20)
    np.testing.assert_array_equal(found.edges, edges)
    np.testing.assert_array_equal(found.count, counts)

    _, weights, heat, speed = counted("heat", "speed", **selection)
    found = client.phase("heat", "speed", (512, 300), (None, (-30, 45)), scale=("log", "linear"), **selection)
    assert found.edges[0][0] <= heat.min() and found.edges[0][-1] >= heat.max()
    np.testing.assert_allclose(found.edges[0], np.geomspace(*found.edges[0][[0, -1]], 513), rtol=1e-12)
    np.testing.assert_array_equal(found.count, np.histogram2d(heat, speed, found.edges)[0])
    np.testing.assert_allclose(found.weight, np.histogram2d(heat, speed, found.edges, weights=weights)[0], rtol=1e-12)


@pytest.mark.parametrize("selection", SELECTIONS)
@pytest.mark.parametrize("axis", range(3))
def test_projections_are_numpys(client, axis, selection):
    places, weights, values = counted("density", **selection)
    spacing, across = SPACING * 2 ** selection.get("level", 0), [n for n in (2, 1, 0) if n != axis]
    found = client.project("density", "xyz"[axis], **selection)
    corner = np.array(found.extent[::2][::-1])
    pixels = tuple(((places[:, across] - corner) / spacing[across]).astype(int).T)

    def by_column(operation, numbers, start):
        operation.at(picture := np.full(found.values.shape, start), pixels, numbers)
        return picture

    sums, total_weights = by_column(np.add, weights * values, 0.0), by_column(np.add, weights, 0.0)
    np.testing.assert_allclose(found.values, sums * spacing[axis], rtol=1e-12)
    np.testing.assert_allclose(found.centres[0][pixels[1]], places[:, across[1]], atol=1e-12)
    means = np.divide(sums, total_weights, out=np.full_like(sums, np.nan), where=total_weights > 0)
    np.testing.assert_allclose(client.project("density", "xyz"[axis], "mean", **selection), means, rtol=1e-12)
    for kind, operation in {} if "weight" in selection else {"max": np.fmax, "min": np.fmin}.items():
        found = client.project("density", "xyz"[axis], kind, **selection)
        np.testing.assert_array_equal(found.values, by_column(operation, values, np.nan))


def test_a_large_projection_comes_in_parts(cluster, client, tmp_path):
    wide = np.random.default_rng(1).integers(0, 99, (2, 3, 1030, 1100)).astype(np.float32)
    client.upload("wide", *wide, progress=False, block=64, spacing=(1, 1, 0.5))
    series = client.project("wide", timesteps="all", low=(7, 0, 0))
    np.testing.assert_array_equal(series.values, wide[..., 7:].sum(axis=1) / 2)
    assert series[1].timestep == 1 and series[1].extent == (7, 1100, 0, 1030)
    cluster.run("project", "--dataset", "wide", "--kind", "max", "--timesteps", "all", "-o", tmp_path / "max.npy")
    np.testing.assert_array_equal(np.load(tmp_path / "max.npy"), wide.max(axis=1))


def test_a_projections_figure_has_axes_a_colour_bar_and_its_request(cluster, client, tmp_path):
    found = client.project("density", "y", timestep=1)
    figure = found.figure(scale="log")
    ax = figure.axes[0]
    assert (ax.get_xlabel(), ax.get_ylabel(), ax.get_title()) == ("x (cm)", "z (cm)", "along y")
    assert ax.child_axes[0].get_ylabel() == "integral of density (g/cm**3 \N{MULTIPLICATION SIGN} cm)"
    figure.savefig(tmp_path / "column.png")
    (manifest,) = dlvr.load_manifests(tmp_path / "column.png")
    part, _ = map(json.loads, cluster.call("POST", "/v1/reductions", manifest["reduction"]).body.splitlines())
    assert base64.b64decode(part["values"]) == found.values.tobytes()


def test_they_are_yts(client):
    data = {name: values[0].T.astype(float) for name, values in FIELDS.items()}
    has_data = np.isfinite(data["density"]) & np.isfinite(data["heat"])
    data = {name: np.where(has_data, data[name], -1) for name in ("density", "heat")}
    box = np.stack([ORIGIN, ORIGIN + SPACING * SHAPE[::-1]], axis=1)
    loaded = yt.load_uniform_grid(data, SHAPE[::-1], "cm", box, periodicity=(False,) * 3)
    density, heat, centre = ("stream", "density"), ("stream", "heat"), CENTRE + 0.013
    ball = loaded.sphere(centre, 2.9).include_above(density, 0)
    options = {"sphere": (centre, 2.9), "where": {"heat": (0, None)}}

    found = client.statistics("density", **options)
    assert [found.min, found.max] == ball.quantities.extrema(density).d.tolist()
    np.testing.assert_allclose(found.max_at, [float(x) for x in ball.quantities.max_location(density)[1:]])
    np.testing.assert_allclose(found.integral, (ball[density] * ball["index", "cell_volume"]).sum().d, rtol=1e-10)

    theirs = loaded.proj(density, "z", data_source=ball)
    pixels = [((theirs[key].d - ORIGIN[n]) / SPACING[n]).astype(int) for n, key in ((1, "py"), (0, "px"))]
    found = client.project("density", **options).values
    np.testing.assert_allclose(
        [*found[tuple(pixels)], found.sum()], [*theirs[density].d, theirs[density].d.sum()], 1e-10
    )

    edges = np.linspace(0, 2.9, 9)
    found = client.profile("density", centre, edges, weight="heat", **options)
    ball.set_field_parameter("center", loaded.arr(centre, "cm"))
    radius = "index", "radius"
    theirs = yt.create_profile(ball, radius, density, weight_field=heat, override_bins={radius: (edges, "cm")})
    np.testing.assert_allclose([found.mean, found.std], [theirs[density], theirs.standard_deviation[density]], 1e-7)

    found = client.phase("density", "heat", (7, 9), [(1e-4, 3), (1, 1e9)], scale="log", weight="density", **options)
    extrema = {density: (1e-4, 3), heat: (1, 1e9)}
    theirs = yt.create_profile(
        ball, [density, heat], density, (7, 9), extrema, dict.fromkeys(extrema, True), None, None
    )
    np.testing.assert_allclose(found.weight, theirs[density].d, rtol=1e-10)


def test_a_series_has_an_axis_for_time_and_one_set_of_edges(client):
    series = client.statistics("density", timesteps="all")
    assert series.timestep.tolist() == [0, 1, 2] and series.time.tolist() == TIMES
    assert series.max.tolist() == np.nanmax(FIELDS["density"], axis=(1, 2, 3)).tolist()
    assert series.max_at.shape == (3, 3) and series.missing_blocks == [[], [], []]
    values = [counted("heat", timestep=timestep)[2] for timestep in (2, 0)]
    found, edges = client.histogram("heat", timesteps=[2, 0]), np.histogram_bin_edges(np.concatenate(values), 64)
    np.testing.assert_array_equal(found.edges, edges)
    np.testing.assert_array_equal(found.count, [np.histogram(each, edges)[0] for each in values])
    assert client.statistics("elsewhere", timesteps="all").timestep.tolist() == [0]


def test_where_no_voxel_counts_there_is_no_mean(client):
    for selection in {"sphere": (CENTRE + 1e3, 1)}, {"where": {"density": (1e9, None)}}:
        found = client.statistics("density", **selection)
        assert (found.count, found.integral) == (0, 0)
        assert np.isnan([found.min, found.max, found.mean, found.std, *found.max_at]).all()
        assert client.histogram("density", **selection).count.tolist() == [0] * 64
    flat = client.statistics("speed", where={"speed": (7, 7)}, weight="heat")
    assert (flat.mean, flat.std) == (7, 0)


def test_quantities_are_converted_and_figures_are_labelled(client):
    edges = np.array([0, 10.37, 25.31, 40.73])
    plain = client.profile("density", CENTRE, edges / 10, where={"density": (0.5, None)})
    where = {"density": (500 * unyt.kg / unyt.m**3, None)}
    with_units = client.profile("density", CENTRE * unyt.cm, edges * unyt.mm, where=where)
    assert plain.count.all() and with_units.count.tolist() == plain.count.tolist()
    ax = plain.figure().axes[0]
    assert (ax.get_xlabel(), ax.get_ylabel()) == ("radius (cm)", "mean density (g/cm**3)")
    phase = client.phase("density", "heat", scale="log", mean_of="speed").figure().axes[0]
    assert (phase.get_xscale(), phase.get_ylabel()) == ("log", "heat (g/cm**3)")
    in_time = client.histogram("speed", timesteps="all").figure()
    assert in_time.axes[0].get_ylabel() == "time (s)"
    in_time.savefig(io.BytesIO())


def test_an_integral_comes_with_its_units(cluster, client):
    """Proper densities on comoving lengths have an integral that is no mass."""
    client.upload("expanding", np.ones((2, 2, 2)), progress=False, units="g/cm**3", length_units="Mpccm/h")
    units = "g/cm**3 \N{MULTIPLICATION SIGN} (Mpccm/h)³"
    assert client.statistics("expanding").integral_units == units
    assert units in cluster.run("statistics", "--dataset", "expanding").stderr
    weighted = client.profile("density", weight="heat", timesteps="all")
    assert weighted.integral_units.split(" \N{MULTIPLICATION SIGN} ") == ["g/cm**3", "g/cm**3", "cm³"]
    assert client.statistics("density", weight="2 * heat").integral_units == ""


def test_the_commands_print_the_same_numbers(cluster, client):
    def table(*arguments):
        return np.genfromtxt(io.StringIO(cluster.run(*arguments).stdout), names=True)

    options = "--dataset", "density", "--where", "speed:-3:", "--weight", "heat", "--sphere", "0,5,30,4"
    same = {"where": {"speed": (-3, None)}, "weight": "heat", "sphere": ((0, 5, 30), 4)}
    rows, found = (
        table("statistics", *options, "--timesteps", "0,1-2"),
        client.statistics("density", timesteps="all", **same),
    )
    assert rows["mean"].tolist() == found.mean.tolist() and rows["max_at_z"].tolist() == found.max_at[:, 2].tolist()
    rows = table("profile", *options, "--edges", "0,1,2,4")
    assert rows["mean"].tolist() == client.profile("density", edges=[0, 1, 2, 4], **same).mean.tolist()
    rows = table("histogram", *options, "--bins", 3, "--with", "heat", "--with-scale", "log", "--min", "-1,0,0")
    found = client.phase("density", "heat", (3, 64), scale=(None, "log"), low=(-1, 0, 0), **same)
    assert rows["weight"].tolist() == found.weight.ravel().tolist()
    assert json.loads(cluster.run("statistics", "--dataset", "speed", "--json").stdout)["max"] == 50
    refused = cluster.run("profile", "--dataset", "speed", "--edges", "2,1", check=False)
    assert refused.returncode == 2 and "must rise" in refused.stderr


def test_http_gives_a_line_for_each_timestep(cluster):
    request = {"kind": "statistics", "dataset": "speed"}
    assert cluster.call("POST", "/v1/reductions", request).json()["min"] == -50
    body = json.dumps(request | {"timesteps": "all"}).encode()
    lines = cluster.call("POST", "/v1/reductions", body).body
    assert [json.loads(line)["timestep"] for line in lines.splitlines()] == [0, 1, 2]
    with socket.create_connection(("127.0.0.1", int(cluster.gateways[0].url.rpartition(":")[2]))) as old:
        header = f"POST /v1/reductions HTTP/1.0\r\nAuthorization: Bearer {cluster.token}\r\nContent-Length: {len(body)}"
        old.sendall(f"{header}\r\n\r\n".encode() + body)
        assert old.makefile("rb").read().partition(b"\r\n\r\n")[2] == lines


@pytest.mark.parametrize(
    ("changes", "status", "words"),
    [
        ({"kind": "sum"}, 400, "kind"),
        ({"dataset": "absent"}, 404, "absent"),
        ({"weight": "absent"}, 404, "absent"),
        ({"weight": "elsewhere"}, 400, "same shape"),
        ({"dataset_id": "0" * 16}, 409, "made again"),
        ({"timesteps": [0, 3]}, 404, "no timestep 3"),
        ({"dataset": "elsewhere", "timesteps": [0, 1]}, 409, "only 0 of"),
        ({"timestep": 0, "timesteps": "all"}, 400, "cannot go with"),
        ({"axis": "z"}, 400, "for a projection"),
        ({"kind": "projection", "of": "max", "weight": "heat"}, 400, "weight"),
        ({"kind": "projection", "dataset": "vast"}, 413, "coarser level"),
        ({"level": 4}, 400, "level"),
        ({"box": {"min": [9, 0, 0]}}, 400, "no voxel"),
        ({"sphere": {"centre": [0, 0, 0], "radius": -1}}, 400, "radius"),
        ({"where": [{"min": 2, "max": 1}]}, 400, "below min"),
        ({"where": [{"dataset": name} for name in "abcde"]}, 400, "too many"),
        ({"bins": [{"edges": [1, 1]}]}, 400, "must rise"),
        ({"bins": [{"count": 8193}]}, 400, "count"),
        ({"bins": [{"count": 513}, {"count": 512}]}, 400, "in all"),
        ({"bins": [{"range": [0, 1], "scale": "log"}]}, 400, "range"),
        ({"bins": [{"range": [-1e308, 1e308]}]}, 400, "cannot be cut"),
        ({"bins": [{"by": "x", "scale": "log"}]}, 400, "cannot be cut"),
        ({"bins": [{"centre": [1e200, 0, 0], "by": "radius", "edges": [0, 1e300]}]}, 400, "too far"),
    ],
)
def test_bad_requests_are_refused(cluster, changes, status, words):
    answer = cluster.call("POST", "/v1/reductions", {"kind": "histogram", "dataset": "density"} | changes)
    assert (answer.status, words in answer.json()["message"]) == (status, True), answer.body


def test_it_takes_a_token(cluster):
    assert cluster.call("POST", "/v1/reductions", {"kind": "statistics", "dataset": "speed"}, token="").status == 401
