"""A figure tells the truth whatever Matplotlib's settings, the limits of its axes or the order of its timesteps."""

import io
from types import SimpleNamespace

import matplotlib
import numpy as np
import pytest
from matplotlib.figure import Figure
from PIL import Image
from test_figures import plane

from dlvr import figures, movies, reduced

SETTINGS = {
    "image.origin": "lower",
    "image.aspect": "auto",
    "image.cmap": "jet",
    "axes.grid": True,
    "figure.facecolor": "black",
    "figure.autolayout": True,
    "font.size": 30,
    "lines.linestyle": "--",
    "lines.marker": "o",
    "pcolor.shading": "gouraud",
    "savefig.bbox": "tight",
    "savefig.dpi": 37,
    "savefig.transparent": True,
}
DATASET = {"name": "gas_density", "length_units": "km", "units": "%"}


def frame():
    """1024 km wide, and bright in its upper half."""
    image = np.zeros((256, 512, 3), np.uint8)
    image[:128] = 200
    transfer = {"scale": "linear", "points": [[0, 0, 0, 0, 0], [1, 1, 1, 1, 1]]}
    camera = {"position": [0, 0, 1], "target": [0, 0, 0], "ortho_height": 512}
    request = {
        "transfer": transfer,
        "camera": camera,
        "width": 512,
        "height": 256,
        "timestep": 0,
        "background": [0] * 3,
    }
    sizes = {"size": (512, 256), "rays": (512, 256), "bits": None}
    return SimpleNamespace(image=image, request=request, shorthand=request, manifest={}, missing_blocks=[], **sizes)


def histogram(timesteps, times=(None,) * 4):
    shared = {"dataset": "d", "level": 0, "voxel_volume": 1, "missing_blocks": [], "time_units": "", "length_units": ""}
    shared["bins"] = [{"by": "x", "edges": [0, 1, 2]}]
    answers = [shared | {"timestep": step, "time": times[step], "count": [step + 1] * 2} for step in timesteps]
    return reduced.from_answers(reduced.Histogram, answers, is_series=True)


def saved(figure):
    figure.savefig(png := io.BytesIO(), format="png")
    return Image.open(png)


@pytest.mark.parametrize(
    "picture",
    [
        lambda: saved(figures.figure(frame(), DATASET)),
        lambda: saved(plane([-1, 20]).figure(scale="symlog", scale_bar=True)),
        lambda: saved(histogram([0, 1]).figure()),
        lambda: next(figures.labelled([frame()], DATASET)),
        lambda: movies._picture_of(plane([1, 2]).figure()),
    ],
)
def test_its_own_figures_ignore_the_settings(picture):
    usual = np.array(picture())
    with matplotlib.rc_context(SETTINGS | {"text.usetex": True}):
        np.testing.assert_array_equal(picture(), usual)
        assert matplotlib.rcParams["image.origin"] == "lower"


def test_in_the_users_axes_a_picture_is_upright_and_undistorted():
    with matplotlib.rc_context(SETTINGS | {"axes.grid": False}):
        first, second, third = Figure().subplots(3)
        figures.figure(frame(), DATASET, ax=first)
        plane([1, 2]).figure(ax=second)
        histogram([0, 1]).figure(ax=third)
    assert first.yaxis_inverted() and first.get_aspect() == second.get_aspect() == 1
    assert (first.lines[0].get_linestyle(), first.texts[0].get_fontsize()) == ("-", 30)


def test_a_scale_bar_is_true_in_an_inset_whose_limits_are_set():
    inset = Figure().add_subplot().inset_axes([0, 0, 0.5, 0.5], xlim=(192, 320), ylim=(160, 96))
    saved(figures.figure(frame(), DATASET, ax=inset, time=False))
    assert inset.texts[0].get_text() == "50 km" and 256 * np.ptp(inset.lines[0].get_xdata()) == pytest.approx(50)


@pytest.mark.parametrize("times", [(None,) * 4, (10, 20, 30, 40), (4, 3, 2, 1)])
def test_a_series_in_any_order_has_each_timestep_at_its_place(times):
    mesh = histogram([0, 3, 1, 2, 1], times).figure().axes[0].collections[0]
    edges = mesh.get_coordinates()[:, 0, 1]
    assert ((edges[1:] + edges[:-1]) / 2).tolist() == list(times if times[0] else range(4))
    assert mesh.get_array().reshape(-1, 2)[:, 0].tolist() == [1, 2, 3, 4]
