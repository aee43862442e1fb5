"""The figures that dlvr lays out look the same whatever Matplotlib's settings are. Axes of the user's keep theirs."""

from __future__ import annotations

import contextlib
import functools
import io
import threading
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any, ParamSpec

if TYPE_CHECKING:
    from matplotlib.figure import Figure

_Arguments = ParamSpec("_Arguments")

# These say where a figure goes and how its file is written, and not what it shows.
_USERS_OWN = ("backend", "interactive", "pdf.", "pgf.", "ps.", "svg.", "savefig.format")
_settings_lock = threading.RLock()  # Or one thread could restore another's defaults as the user's.


@contextlib.contextmanager
def default_settings() -> Iterator[None]:
    import matplotlib

    defaults = matplotlib.rcParamsDefault
    with (
        _settings_lock,
        matplotlib.rc_context({key: defaults[key] for key in defaults if not key.startswith(_USERS_OWN)}),
    ):
        yield


def ours_unless_given_axes(draw: Callable[_Arguments, Figure]) -> Callable[_Arguments, Figure]:
    @functools.wraps(draw)
    def styled(*arguments: _Arguments.args, **options: _Arguments.kwargs) -> Figure:
        with default_settings() if options.get("ax") is None else contextlib.nullcontext():
            return draw(*arguments, **options)

    return styled


@functools.cache
def _figure_class() -> Any:
    from matplotlib.figure import Figure

    class OwnFigure(Figure):  # type: ignore[misc]
        """Matplotlib reads many settings only as it draws or saves."""

        draw = default_settings()(Figure.draw)
        savefig = default_settings()(Figure.savefig)

        def _repr_png_(self) -> bytes:
            self.savefig(png := io.BytesIO(), format="png")
            return png.getvalue()

    return OwnFigure


def new_figure(**options: Any) -> Figure:
    """One that shows inline in a notebook, without pyplot."""
    return _figure_class()(**options)
