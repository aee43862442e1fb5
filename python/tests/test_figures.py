"""What a figure shows, with no cluster behind it."""

import itertools
import re
import tempfile
import unicodedata
from types import SimpleNamespace

import matplotlib
import numpy as np
import pytest
from matplotlib.backends.backend_pdf import PdfPages
from matplotlib.figure import Figure
from PIL import Image

import dlvr
from dlvr import figures


def plane(row, timestep=0, **description):
    values = np.tile(np.float32(row), (1, len(row), 1))
    grid = {"shape": values.shape[::-1], "origin": [0, 0, 0], "spacing": [1, 1, 1]}
    return dlvr.Slice(dlvr.Voxels(values, {"name": "d"} | grid | description, timestep, 0, (0, 0, 0)), "z", 0.5)


@pytest.mark.parametrize("times", [[2460000.5, 2460001.5], [86400.1, 86400.2], [0, 0.25]])
def test_labels_tell_times_apart(times):
    labels = [plane([1, 2], step, times=times).figure().axes[0].texts[0].get_text() for step in (0, 1)]
    assert labels == [f"t = {time}" for time in times]


def test_a_log_slice_has_the_colours_of_its_bar_in_every_decade(tmp_path):
    figure = plane(np.logspace(-10, 14, 32)).figure(time=False)
    figure.savefig(tmp_path / "a.png")
    picture = np.array(Image.open(tmp_path / "a.png").convert("RGB"), int)
    x, y = figure.axes[0].transData.transform([(column + 0.5, 16) for column in range(32)]).T.astype(int)
    wanted = 255 * matplotlib.colormaps["inferno"](np.linspace(0, 1, 32))[:, :3]
    np.testing.assert_allclose(picture[len(picture) - y, x], wanted, atol=5)


def test_a_figure_that_fails_to_save_leaves_the_earlier_one(tmp_path):
    figure = plane([1, 2]).figure(ax=Figure().add_subplot())
    figure.savefig(path := tmp_path / "a.svg")
    before = path.read_bytes()
    figure.suptitle(r"$\nonsense$")
    with pytest.raises(ValueError):
        figure.savefig(path)
    assert [file.read_bytes() for file in tmp_path.iterdir()] == [before]


def test_a_colour_bars_exponent_keeps_out_of_the_picture():
    transfer = {"scale": "linear", "points": [[1e-24, 0, 0, 0, 0], [5e-24, 1, 1, 1, 1]]}
    picture, bar = figures._new_axes(SimpleNamespace(image=np.zeros((512, 512, 3))), has_bar=True)
    figures._draw_colour_bar(bar, transfer, None)
    bar.figure.draw_without_rendering()
    exponent = bar.yaxis.get_offset_text()
    assert "24" in exponent.get_text()
    assert picture.bbox.x1 <= exponent.get_window_extent().x0 < exponent.get_window_extent().x1 <= bar.figure.bbox.x1


@pytest.mark.parametrize("height", [1080, 800, 500, 300, 200])
def test_a_wide_figure_shows_its_colour_bars_exponent(height):
    transfer = {"scale": "linear", "points": [[1e-24, 0, 0, 0, 0], [5e-24, 1, 1, 1, 1]]}
    _, bar = figures._new_axes(SimpleNamespace(image=np.zeros((height, 1600, 3))), has_bar=True)
    figures._draw_colour_bar(bar, transfer, None)
    bar.figure.draw_without_rendering()
    assert bar.yaxis.get_offset_text().get_window_extent().y1 <= bar.figure.bbox.y1


def number_in(text):
    text = re.sub("10(?=[⁻⁰¹²³⁴-⁹])", "1e", text).replace(" \N{MULTIPLICATION SIGN} 1", "")
    return float(unicodedata.normalize("NFKC", text).replace("\N{MINUS SIGN}", "-"))


@pytest.mark.parametrize("height", [1600, 300, None])
@pytest.mark.parametrize(
    ("low", "high", "linear_width"),
    [
        (-9e12, -2e12, 9e11),
        (-9e5, 9e5, 2e5),
        (-4e-20, 4e-20, 4e-22),
        (-2.9e-19, -2.1e-19, 1e-20),
        (-1e30, 1e30, 1e-5),
        (-0.3, 700, 1),
        (-3, 3, 1000),
        (1000.1, 1000.2, 10),
    ],
)
def test_a_symlog_bar_has_true_numbers_that_stand_apart(low, high, linear_width, height):
    if height:
        transfer = {"scale": "linear", "points": [[low, 0, 0, 0, 0], [high, 1, 1, 1, 1]]}
        _, bar = figures._new_axes(SimpleNamespace(image=np.zeros((height, 1600, 3))), has_bar=True)
        figures._draw_colour_bar(bar, transfer, linear_width)
        bar.set_ylabel("potential")
    else:
        (bar,) = (
            plane([low, high]).figure(scale="symlog", range=(low, high), linear_width=linear_width).axes[0].child_axes
        )
    bar.figure.draw_without_rendering()
    numbers = [label for label in bar.get_yticklabels(which="both") if low <= label.get_position()[1] <= high]
    assert len(numbers) >= 2
    boxes = [label.get_window_extent() for label in numbers]
    assert all(below.y1 <= above.y0 for below, above in itertools.pairwise(boxes))
    assert bar.yaxis.label.get_window_extent().x1 <= bar.figure.bbox.x1
    factor = number_in(bar.yaxis.get_offset_text().get_text() or "1")
    for label in numbers:
        assert factor * number_in(label.get_text()) == pytest.approx(label.get_position()[1], rel=1e-12, abs=0)


@pytest.mark.filterwarnings("ignore:.*cannot keep the figure's manifests")
@pytest.mark.parametrize("kind", ["pgf", "svg", "svgz"])
def test_a_figure_keeps_the_pictures_that_are_saved_beside_it(tmp_path, monkeypatch, kind):
    monkeypatch.setattr("matplotlib.backends.backend_pgf._get_image_inclusion_command", lambda: "")  # It runs LaTeX.
    figure = Figure()
    plane([1, 2]).figure(ax=figure.add_subplot(), colour_bar=False, time=False)
    figure.axes[0].set(xticks=[], yticks=[], xlabel="", ylabel="", title="")  # So would text.
    with matplotlib.rc_context({"svg.image_inline": False}):
        figure.savefig(tmp_path / f"a.{kind}")
    assert sorted(file.suffix for file in tmp_path.iterdir()) == sorted([f".{kind}", ".png"])


def test_a_frame_can_be_saved_to_a_file_that_is_open(tmp_path):
    with tempfile.TemporaryFile(dir=tmp_path) as file:
        (tmp_path / "stdout").symlink_to(f"/dev/fd/{file.fileno()}")
        dlvr.Frame.save(SimpleNamespace(png=b"picture"), tmp_path / "stdout")
        assert file.read() == b"picture"


def test_a_figure_of_a_timestep_that_numpy_counted_can_be_saved(tmp_path):
    plane([1, 2], np.int64(1), times=[0, 1]).figure().savefig(tmp_path / "a.png")
    assert len(dlvr.load_manifests(tmp_path / "a.png")) == 1


@pytest.mark.parametrize("limits", [(10, 20), (30, 26), (0, 4)])
def test_a_scale_bar_follows_its_panels_limits(limits):
    ax, other = Figure().subplots(2, sharex=True)
    plane(range(40)).figure(ax=ax, scale_bar=True)
    other.set_xlim(limits)
    ax.figure.draw_without_rendering()
    assert np.ptp(ax.lines[0].get_xdata()) * np.ptp(limits) == pytest.approx(float(ax.texts[-1].get_text()))


def test_a_pdf_of_several_pages_keeps_the_manifests_of_all(tmp_path):
    with PdfPages(tmp_path / "a.pdf", metadata={"Keywords": "étoile"}) as pages:
        for step in 0, 1:
            pages.savefig(plane([1, 2], step).figure())
    assert [manifest["slice"]["timestep"] for manifest in dlvr.load_manifests(tmp_path / "a.pdf")] == [0, 1]


@pytest.mark.parametrize("is_set_last", [False, True])
def test_the_keywords_of_a_pdf_of_several_pages_are_its_users(tmp_path, is_set_last):
    with PdfPages(tmp_path / "a.pdf", metadata={"Keywords": "nova"}) as pages:
        pages.savefig(plane([1, 2]).figure())
        if is_set_last:
            pages.infodict()["Keywords"] = "nova"
    assert len(dlvr.load_manifests(tmp_path / "a.pdf")) == 1
    assert b"/Keywords (nova)" in (tmp_path / "a.pdf").read_bytes()
