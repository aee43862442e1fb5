"""Drawing a request again with some settings changed, and telling whether its data is still the same."""

from __future__ import annotations

import threading
import time
import warnings
from collections.abc import Callable

from .errors import DlvrError, OtherDataWarning, Refused
from .frame import Frame, Json, colour_dataset, saved_manifest, warn_of_other_data
from .gateways import Gateways


def changed(request: Json, options: Json) -> Json:
    """The options, completed so that they change only the settings of the request that they name."""
    # The gateway can change one setting of a camera or a transfer function in any form.
    changes = {part: options[part] for part in ("camera", "transfer") if options.get(part) and request.get(part)}
    others = {key: _changed_part(key, request.get(key), value) for key, value in options.items() if key not in changes}
    return others | {"changes": changes} if changes else others


def _changed_part(key: str, old: object, new: object) -> object:
    if key == "colour_by":
        old, new = ({"dataset": part} if isinstance(part, str) else part for part in (old, new))
    if key == "cut" and old == "octant":
        old = {"octant": True}
    if not (isinstance(old, dict) and isinstance(new, dict)):
        return new
    kept = _kept_colours(old, new) if key == "colour_by" else _kept_cut(old, new) if key == "cut" else old
    return {name: value for name, value in (kept | new).items() if value is not None}


def _kept_colours(old: Json, new: Json) -> Json:
    """Another field needs a range of its own, and points go with no style."""
    if new.get("dataset", old.get("dataset")) != old.get("dataset"):
        return {}
    dropped = {"colormap", "range", "linear_width"} if "points" in new else set()
    if new.keys() & {"colormap", "range"}:
        dropped.add("points")
    if new.get("scale") == "log" and old.get("range", [1])[0] <= 0:
        dropped.add("range")
    if "points" in new and "points" not in old:
        dropped.add("scale")
    return {name: value for name, value in old.items() if name not in dropped}


def _kept_cut(old: Json, new: Json) -> Json:
    """A cut of another shape takes the old one's place."""
    return old if new.keys() - {"centre"} <= old.keys() else {}


def check_if_recoloured(gateways: Gateways, asked: str | Json | Frame, complete: Json) -> Callable[[], None]:
    """A frame has one identity for its two fields, so one with other colours cannot show if a saved frame's data is
    unchanged. The gateway can, unless the saved frame's colours have gone.

    It is asked beside the frame. Call the result once that has come: it warns, within the frame's limit.
    """
    saved = saved_manifest(asked)
    if not saved or "data" not in saved or colour_dataset(saved["request"]) == colour_dataset(complete):
        return lambda: None
    if any(complete.get(key) != saved["request"][key] for key in ("dataset", "timestep")):
        return lambda: None
    request, limit_s = saved["request"], complete["limit_ms"] / 1000
    due, answers = time.monotonic() + limit_s, list[Json]()

    def ask() -> None:
        try:
            answers.append(gateways.call("POST", "/v1/resolve", request, limit_s=limit_s))
        except DlvrError as error:
            if isinstance(error, Refused) and error.status in (400, 404, 409):
                answers.append({})

    def conclude() -> None:
        asking.join(due - time.monotonic())
        if answers:
            return warn_of_other_data(answers[0], asked, stacklevel=4)
        warnings.warn("no gateway has said whether the saved frame's data is unchanged", OtherDataWarning, stacklevel=3)

    asking = threading.Thread(target=ask, daemon=True)
    asking.start()
    return conclude
