"""A preset's colours and opacities stay at their values."""

import json

import numpy as np
import pytest

import dlvr


@pytest.fixture(scope="module")
def read(start_module_cluster, tmp_path_factory):
    path = tmp_path_factory.mktemp("presets") / "a.json"
    with dlvr.Client.local(start_module_cluster(holders=3).dir) as client:

        def read(**preset):
            path.write_text(json.dumps(preset))
            return client.preset(path, keep_range=True)

        yield read


@pytest.mark.parametrize("ends", [(20, 40), (-100, 200), (50, 300), (200, 300)])
def test_opacities_need_not_span_the_colours(read, ends):
    style = read(RGBPoints=[0, 0, 0, 1, 100, 1, 0, 0], Points=[ends[0], 0.25, 0.5, 0, ends[1], 1, 0.5, 0])
    drawn = np.interp(np.linspace(0, 1, 101), *np.transpose(style["curve"]))
    np.testing.assert_allclose(drawn, np.interp(np.arange(101), ends, [0.25, 1]), atol=2e-3)


def test_one_low_point_makes_no_log_scale(read):
    def greys(*values):
        return [number for n, value in enumerate(values) for number in (value, *[n % 2] * 3)]

    assert read(RGBPoints=greys(1e-6, 0.1, 95, 96, 100))["scale"] == "linear"
    assert read(RGBPoints=greys(1e-6, 0.1, 100), UseLogScale=False)["scale"] == "linear"


def test_colours_a_decade_apart_all_show(read):
    colours = [[1, 0, 0], [0, 1, 0], [0, 0, 1], [1, 1, 0], [0, 1, 1], [1, 0, 1]]
    points = np.column_stack([10.0 ** np.arange(6), colours]).ravel().tolist()
    style = read(RGBPoints=points, Points=[1, 0, 0.5, 0, 10, 1, 0.5, 0])
    assert (style["scale"], style["range"]) == ("log", [1, 1e5])
    drawn = [list(bytes.fromhex(colour[1:])) for colour in style["colormap"].split()]
    np.testing.assert_allclose(drawn[:: len(drawn) // 5], 255 * np.array(colours), atol=1)
    assert np.interp(np.log10(5.5) / 5, *np.transpose(style["curve"])) == pytest.approx(0.5, abs=0.01)
