"""Seeded expressions against NumPy in double precision. A result is right, or else float32 truly cannot hold it."""

import numpy as np
import pytest

import dlvr

SHAPE = (20, 35, 45)
HUGE = float(np.finfo("f4").max)
NUMBERS = ["0", "1", "2", "3", "0.5", "10", "1e4", "1e-20", "1e20", "pi"]
# Sums come only of terms that are exact or positive, since a difference would magnify the last bit of a logarithm.
FORMS = [
    *("({} * {})", "({} / {})", "(abs({}) + abs({}))", "(-{})", "abs({})", "sqrt({})", "minimum({}, {})"),
    *("maximum({}, {})", "({})**2", "({})**-3", "abs({})**(1/3)", "({})**whole", "where(mask, {}, {})"),
    *("where(wide < 1e-10, {}, {})", "({} * (whole >= 2))", "({} * (x != y))"),
]
LEAVES = [
    *("wide", "wind", "decades", "whole", "gappy", "mask", "x", "(y - z)", "(gappy - whole)", "log(wide)"),
    *("log10(decades)", "(log10(decades) - 4)", "exp(gappy)", "exp(-4 * x)", "10**whole", "log(gappy)"),
]
EXACT = [
    *(f"log10(decades) {relation} 4" for relation in ("<", "<=", "==", "!=", ">=", ">")),
    *("10**log10(decades) == decades", "log10(10**whole) == whole", "log10(1 / decades) == -log10(decades)"),
    *("2**whole * 2**-whole == 1", "(whole**2)**0.5 == abs(whole)", "3**abs(whole) >= 81", "10**whole <= 1e-3"),
    *("exp(0 * whole) + log(mask) == 1", "(10**-24 == 1e-24) * mask", "1**sqrt(whole)", "(-2)**whole == -8"),
]


@pytest.fixture(scope="module")
def client(start_module_cluster):
    return dlvr.Client.local(start_module_cluster(holders=3).dir)


class Run:
    """Fields in blocks of one size."""

    def __init__(self, client, block):
        self.random = random = np.random.default_rng(block)
        self.client, self.block = client, block
        fields = {
            "wide": 10 ** random.uniform(-37.9, 38, SHAPE),
            "wind": 10 ** random.uniform(-24, -22.5, SHAPE),
            "decades": 10.0 ** random.integers(0, 11, SHAPE),
            "whole": random.integers(-6, 7, SHAPE),
            "gappy": np.where(random.random(SHAPE) < 0.1, np.nan, random.normal(0, 9, SHAPE)),
            "mask": random.random(SHAPE) < 0.5,
        }
        fields["wind"][:3, :3, :3] = 1e-15
        self.fields = {name: values.astype("f4").astype(float) for name, values in fields.items()}
        for name, values in self.fields.items():
            client.upload(self.named(name), values, block=block)

    def named(self, text):
        for name in self.fields:
            text = text.replace(name, f"{name}{self.block}")
        return text

    def values(self, text):
        with np.errstate(all="ignore"):
            values = eval(text, vars(np) | self.fields | dict(zip("zyx", np.indices(SHAPE) + 0.5, strict=True)))
        values = values + 0 * sum(field for name, field in self.fields.items() if name in text)
        return np.where(np.isfinite(values), values, np.nan)

    def expression(self, depth):
        if depth == 0:
            return f"({self.random.choice(LEAVES)} * {self.random.choice(NUMBERS + ['1'] * 10)})"
        return self.random.choice(FORMS).format(self.expression(depth - 1), self.expression(depth - 1))


@pytest.fixture(scope="module", params=[16, 32, 64, 128, 256])
def run(client, request):
    return Run(client, request.param)


def test_exact_powers_and_thresholds(run):
    for text in EXACT:
        found, values = run.client.statistics(run.named(text)), run.values(text)
        assert (found.count, found.integral) == (np.isfinite(values).sum(), np.nansum(values)), text


def test_random_expressions_with_weights_and_conditions(run):
    answered = 0
    for _ in range(150):
        text = run.expression(run.random.integers(3))
        weight = run.random.choice(["mask", "decades", "wind**2", "abs(gappy)", "1 + 0 * mask"])
        condition, high = [("mask", 1), ("wind", 1e-20), ("wide", 1e5), ("abs(log10(wide))", 9)][run.random.integers(4)]
        values, weights = run.values(text), run.values(weight)
        counts = np.isfinite(values + weights) & (run.values(condition).astype("f4") <= high)
        terms = np.where(counts, values.clip(-HUGE, HUGE) * weights, 0)
        asked, kind = run.named(text), run.random.integers(3)
        options = {"weight": run.named(weight), "where": {run.named(condition): (None, high)}}
        sizes = [np.abs(each[counts & (each != 0)]) for each in (values, weights)]
        try:
            if kind == 0:
                found, axes = run.client.statistics(asked, **options).integral, None
            elif kind == 1:
                found, axes = run.client.profile(asked, by="x", bins=SHAPE[2], **options).integral, (0, 1)
            else:
                found, axes = run.client.project(asked, **options).values, 0
        except dlvr.Refused as refusal:
            is_beyond = any(np.any(each > HUGE) for each in sizes)
            if refusal.reason != "out_of_range" or not is_beyond:
                raise
            continue
        answered += 1
        bound = 3e-7 * np.abs(terms).sum(axes)
        assert np.all(np.abs(found - terms.sum(axes)) <= bound), (text, kind, options)
    assert answered > 75


def test_only_voxels_that_count_decide_whether_floats_will_do(run):
    client, named = run.client, run.named
    for call in (
        lambda: client.statistics(named("decades"), where={named("wind**2"): (None, 1e-46)}),
        lambda: client.statistics(named("decades"), where={named("-wind**2"): (-1e-46, None)}),
        lambda: client.histogram(named("exp(-x**2) * mask"), scale="log"),
        lambda: client.statistics(named("decades"), where={named("wind**2"): (1e-47, None)}),
        lambda: client.statistics(named("decades"), where={named("wide**2"): (1e50, None)}),
        lambda: client.histogram(named("wind**2"), scale="log"),
        lambda: client.histogram(named("wind**2"), edges=[1e-50, 1e-47, 1]),
        lambda: client.histogram(named("wide**2"), range=(1e40, 1e50)),
        lambda: client.derive(f"zeros{run.block}", named("1e-20 * wind**2")),
    ):
        with pytest.raises(dlvr.Refused, match="multiply it by a constant"):
            call()
    wide = run.fields["wide"]
    found = client.statistics(named("wide**2"), where={named("wide"): (None, 1e10)})
    assert found.integral == pytest.approx(np.sum(wide[wide <= 1e10] ** 2))


@pytest.mark.parametrize(
    ("text", "weight"),
    [
        ("wind**2", None),
        ("gappy * exp(-5 * x - y)", None),
        ("decades", "exp(-5 * x) * wind**2"),
        ("gappy * exp(-2 * y - x)", "exp(-4 * x)"),
    ],
)
def test_values_below_float32_keep_their_digits(run, text, weight):
    client, asked, options = run.client, run.named(text), {"weight": weight and run.named(weight)}
    values = run.values(text)
    weights = np.where(np.isnan(values), np.nan, run.values(weight) if weight else 1)
    terms = values * weights

    def assert_close(found, sums, sizes):
        assert np.all(np.abs(found - sums) <= 3e-7 * sizes)

    profile, total = client.profile(asked, by="x", bins=SHAPE[2], **options), np.nansum(weights, (0, 1))
    assert_close(profile.integral, np.nansum(terms, (0, 1)), np.nansum(abs(terms), (0, 1)))
    assert_close(profile.mean, np.nansum(terms, (0, 1)) / total, np.nansum(abs(terms), (0, 1)) / total)
    np.testing.assert_allclose([profile.min, profile.max], [np.nanmin(values, (0, 1)), np.nanmax(values, (0, 1))], 1e-7)
    for plane in {}, {"pixels": SHAPE[:0:-1]}:
        assert_close(client.project(asked, **options, **plane).values, np.nansum(terms, 0), np.nansum(abs(terms), 0))
    total = np.nansum(weights, 0)
    means = client.project(asked, kind="mean", **options).values
    assert_close(means, np.nansum(terms, 0) / total, np.nansum(abs(terms), 0) / total)
    np.testing.assert_allclose(client.project(asked, kind="min").values, np.nanmin(values, 0), 1e-7)


def test_faint_values_keep_their_extremes_and_signs(run):
    client, text = run.client, "gappy * exp(-3 * (x + y))"
    values, sizes = run.values(text), run.client.statistics(run.named(f"abs({text})"))
    least = np.unravel_index(np.nanargmin(abs(values)), SHAPE)
    assert sizes.min == pytest.approx(abs(values[least]), rel=1e-7, abs=0)
    assert list(sizes.min_at) == [index + 0.5 for index in least[::-1]]
    counts = [np.count_nonzero(values < 0), np.count_nonzero(values > 0)]
    assert client.histogram(run.named(text), edges=[-99, 0, 99]).count.tolist() == counts
    for bounds, count in zip([(None, 0), (0, None)], counts, strict=True):
        assert client.statistics(run.named("mask"), where={run.named(text): bounds}).count == count


@pytest.fixture(scope="module")
def floored(client):
    """An expression that is 5e-11, but for one voxel of 1e-40."""
    nickel = np.full((16, 16, 16), 0.5, "f4")
    nickel[3, 4, 5] = 1e-30
    client.upload("nickel", nickel)
    return "1e-10 * nickel"


def test_one_voxel_at_a_floor_causes_no_refusal(client, floored):
    assert client.project(floored).values.min() == pytest.approx(15 * 5e-11, rel=1e-6, abs=0)
    assert client.project(floored, kind="max").values.min() == np.float32(5e-11)
    assert client.histogram(floored, bins=2).count.tolist() == [1, 16**3 - 1]
    assert client.statistics("nickel", where={floored: (0, None)}).count == 16**3


def test_nor_does_it_in_a_weighted_picture(client, floored):
    assert client.project("nickel", kind="mean", weight=floored).values.min() == pytest.approx(0.5)
    assert np.nanmin(client.project("nickel", (1, 2, 9), kind="mean", weight=floored).values) == pytest.approx(0.5)
    assert client.project(floored, kind="mean", weight="nickel").values.min() == pytest.approx(5e-11, rel=1e-6, abs=0)


def test_it_is_exact_where_the_other_factor_magnifies_it(client, floored):
    spike = np.ones((16, 16, 16), "f4")
    spike[3, 4, 5] = 1e35
    client.upload("spike", spike, beside="nickel")
    faint = f"1e-8 * {floored}"  # 1e-48 there, which float32 rounds to 0.
    for axis in "z", (1, 2, 9):
        for kind in "mean", "integral":
            found = client.project("spike", axis, kind=kind, weight=faint).values
            lifted = client.project("spike", axis, kind=kind, weight="nickel").values
            np.testing.assert_allclose(found, lifted * (1 if kind == "mean" else 1e-18), rtol=1e-6)
            found = client.project(faint, axis, kind=kind, weight="spike").values
            lifted = client.project("nickel", axis, kind=kind, weight="spike").values
            np.testing.assert_allclose(found, 1e-18 * lifted, rtol=1e-6)


def test_bins_and_pixels_that_fade_below_float32_are_as_exact_as_the_others(client):
    """As the speeds ahead of a shock do."""
    speeds = (10.0 ** -np.arange(32.0) * np.random.default_rng(0).uniform(1, 2, (16, 16, 32))).astype("f4")
    client.upload("precursor", speeds)
    text, squares, close = "precursor**2", speeds.astype(float) ** 2, {"rtol": 1e-6}
    profile = client.profile(text, by="x", bins=32)
    for name, of in {"mean": np.mean, "min": np.min, "max": np.max, "std": np.std, "integral": np.sum}.items():
        np.testing.assert_allclose(getattr(profile, name), of(squares, axis=(0, 1)), rtol=1e-5)
    weighted = client.profile(text, by="x", bins=32, weight=text, where={text: (None, 1e-9)})
    np.testing.assert_array_equal(weighted.count, (squares <= 1e-9).sum((0, 1)))
    np.testing.assert_allclose(weighted.weight[5:], squares.sum((0, 1))[5:], **close)
    np.testing.assert_allclose(weighted.integral[5:], (squares**2).sum((0, 1))[5:], **close)
    edges = [0, 1e-30, 1e-9]
    counts = client.histogram(text, edges=edges, weight=text, low=(4, 0, 0))
    np.testing.assert_allclose(counts.weight, np.histogram(squares, edges, weights=squares)[0], **close)
    np.testing.assert_allclose(client.project(text).values, squares.sum(0), **close)
    np.testing.assert_allclose(client.project(text, kind="min").values, squares.min(0), **close)


def test_a_nearly_uniform_block_of_256_has_nearly_no_deviation(client):
    ambient = np.full((128, 256, 256), 1.6726e-24 * 1.3, "f4")
    ambient[::64, ::64, ::8] = np.nextafter(ambient[0, 0, 0], np.float32(1))
    client.upload("ambient", ambient, block=256)
    client.upload("tracer", np.random.default_rng(0).integers(0, 12, ambient.shape, "u1"), beside="ambient")
    for factor in 1, 1.3, 1.7:
        for options in {"bins": 12}, {"bins": 2}, {"bins": 12, "weight": "ambient"}:
            found = client.profile(f"{factor} * ambient", against="tracer", **options)
            assert np.max(found.std / found.mean) < 1.5e-7
