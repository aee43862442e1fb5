"""The way into a cluster."""

from __future__ import annotations

import contextlib
import json
import math
import os
import threading
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, overload
from urllib.parse import quote

from .backoff import is_over_limit
from .errors import DlvrError, Late, Refused, Unreachable
from .figures import figure
from .frame import Frame, Json, vetted, warn_of_other_data
from .gateways import BRIEF_IDLE_S, Fallback, Gateways, Timing, dataset_path, to_json
from .link import LinkGauge
from .local import read_cluster
from .projections import Projection
from .quantities import units_of
from .race import Race, backoff_for, complete_request, with_every_ray
from .redrawing import check_if_recoloured
from .reduction_call import ShareDone, call_to_make
from .reductions import Reductions
from .runs import ingest
from .series import as_given, as_stated, as_volumes, describe, describe_appended, require_chosen_grid_fits
from .slices import Slice, level_for_plane, read_slice
from .snapshot import snapshot_of
from .upload import (
    Progress,
    Upload,
    call_patiently,
    compare_repeated,
    create_dataset,
    find_dataset,
    make_room,
    times_of,
    with_time_units,
)
from .volume import Sliceable, Volume
from .voxels import READ_TIMEOUT_S, Triple, Voxels, all_ready, as_lengths, read_box, timestep_path

if TYPE_CHECKING:
    from matplotlib.figure import Figure

    from .stream import Stream

# A frame costs too much to ask for twice, so it does not risk its time on a connection that may have been forgotten
# while it lay idle, unless dialling would take over this share of its limit. Then it dials only once that seems dead.
_MOST_DIALLING_SHARE = 0.25


def _first_ready(dataset: Json) -> int:
    return 0 if 0 in dataset["ready"] else min(all_ready(dataset), default=0)


class Client(Reductions):
    """A user's connection to a cluster. Threads may share it, and forked processes may inherit it.

    What is left out comes from DLVR_URL (URLs with commas between them), DLVR_TOKEN and DLVR_CA_FILE. One gateway is
    enough, as it names the others.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca_file: str | os.PathLike[str] | None = None,
    ) -> None:
        url, token = url or os.environ.get("DLVR_URL"), token or os.environ.get("DLVR_TOKEN")
        if not url or not token:
            raise ValueError("give a gateway's URL and a token, or set DLVR_URL and DLVR_TOKEN")
        urls = url.split(",") if isinstance(url, str) else url
        self._gateways = Gateways(urls, token.strip(), ca_file or os.environ.get("DLVR_CA_FILE"))
        self._gauge = LinkGauge(self._gateways)

    @classmethod
    def local(cls, folder: str | os.PathLike[str]) -> Client:
        """The cluster that `dlvr up --dir FOLDER` started."""
        cluster = read_cluster(Path(folder))
        return cls(cluster["gateways"], cluster["token"])

    def datasets(self) -> list[Json]:
        return list(self._gateways.call("GET", "/v1/datasets"))

    def dataset(self, name: str) -> Json:
        """Its description. `ready` lists the timesteps that are wholly saved."""
        return dict(self._gateways.call("GET", dataset_path(name)))

    def resolve(self, request: str | Json | Frame, /, **options: Any) -> Json:
        """The request with the gateway's automatic choices written in. It gives the same look at every timestep."""
        complete = complete_request(request, options)
        answer = self._gateways.call("POST", "/v1/resolve", complete, limit_s=complete["limit_ms"] / 1000)
        warn_of_other_data(answer, request, stacklevel=3)
        return dict(answer["shorthand"])

    def preset(self, file: str | os.PathLike[str], name: str = "", *, keep_range: bool = False) -> Json:
        """A `transfer` with the colours, and any opacities, of a preset that ParaView has exported as JSON or XML.

        A file of several needs a `name`. As in ParaView, it is laid over the data's range, unless `keep_range`.
        """
        path = f"/v1/presets?name={quote(name, safe='')}&keep_range={'true' if keep_range else 'false'}"
        return dict(json.loads(self._gateways.call_for_bytes("POST", path, Path(file).read_bytes())))

    def render(self, request: str | Json | Frame, /, **options: Any) -> Frame:
        """The best frame that the limit allows, for a dataset's name, a request, or a saved frame to draw again.

        `options` are a request's keys, such as timestep, limit_ms, width, camera and transfer. The gateway chooses
        what is left out. With full_detail=True the limit is ten minutes unless it is given, and anything less than
        level 0 everywhere, with a ray for each pixel and every bit, raises NotFullDetail. every_ray=True insists on the
        rays alone, and every_bit=True on unrounded voxels. Raises Refused or Late, and warns if blocks are missing.
        The first frame spends up to a third of its limit on measuring the link.
        """
        complete = json.loads(to_json(complete_request(request, options)))
        conclude_check = check_if_recoloured(self._gateways, request, complete)
        if self._gauge.dialling_s() <= _MOST_DIALLING_SHARE * complete["limit_ms"] / 1000:
            self._gateways.close(BRIEF_IDLE_S)
        lost_s, backoff = self._gauge.prepare(complete), backoff_for(request, options)
        try:
            (frame,) = backoff.run(
                lambda: list(Race(self._gateways, complete, self._post, lost_s + backoff.lost_s).start().frames())
            )
        except DlvrError as error:
            if not is_over_limit(error):
                self._gauge.forget()
            if isinstance(error, Late):
                self._gateways.close()  # Its connection may have died in silence, and the idle ones with it.
            raise
        conclude_check()
        return vetted(frame, request)

    def stream(self) -> Stream:
        """For a sequence of views, each with previews. Close it, or use it in a `with`."""
        from .stream import Stream  # `dlvr ingest` runs without its library.

        return Stream(self._gateways)

    def progressive(self, request: str | Json | Frame, /, **options: Any) -> Iterator[Frame]:
        """As render(), but gives previews before the final frame."""
        with self.stream() as stream:
            yield from stream.render(request, **options)

    def figure(
        self,
        request: str | Json | Frame,
        /,
        *,
        ax: Any = None,
        colour_bar: bool = True,
        time: bool = True,
        scale_bar: bool = True,
        **options: Any,
    ) -> Figure:
        """Renders, and draws the frame with its labels into `ax` or a new figure. Needs Matplotlib.

        It has a ray for each pixel, unless every_ray=False.
        """
        frame = self.render(request, **with_every_ray(request, options))
        dataset = self.dataset(frame.request["dataset"])
        colours = self.dataset(frame.request["colour_by"]["dataset"]) if "colour_by" in frame.request else None
        return figure(
            frame, dataset, ax=ax, colour_bar=colour_bar, time=time, scale_bar=scale_bar, colour_dataset=colours
        )

    def value(self, name: str, point: Triple, *, timestep: int | None = None, level: int = 0) -> float:
        """The value of the voxel that holds a point (x, y, z), or NaN where there is no data."""
        same = {}
        if timestep is None or units_of(point):
            dataset = self.dataset(name)
            timestep = _first_ready(dataset) if timestep is None else timestep
            point = as_lengths(dataset, point, "the point") if units_of(point) else point
            same = {"dataset_id": dataset["id"]}
        path = timestep_path(name, timestep, "value", at=point, level=level, **same)
        value = json.loads(self._gateways.call_for_bytes("GET", path, timeout_s=READ_TIMEOUT_S))["value"]
        return math.nan if value is None else float(value)

    def voxels(
        self,
        name: str,
        low: Triple | None = None,
        high: Triple | None = None,
        *,
        timestep: int | None = None,
        level: int = 0,
        tier: int | None = None,
    ) -> Voxels:
        """The voxels that meet the box between two points (x, y, z), by default the whole volume.

        Level 0 is bit for bit what was saved, and level L has means of 2**L voxels a side. A refined dataset gives
        the finest tier that the box meets, unless `tier` names another.
        """
        dataset = self.dataset(name)
        timestep = _first_ready(dataset) if timestep is None else timestep
        return read_box(self._gateways, dataset, timestep, level, tier, (low, high))

    @overload
    def slice(self, name: str, axis: str = "z", at: float | None = None, **options: Any) -> Slice: ...

    @overload
    def slice(self, name: str, axis: Triple, at: Triple | None = None, **options: Any) -> Projection: ...

    def slice(
        self,
        name: str,
        axis: str | Triple = "z",
        at: Any = None,
        *,
        low: Triple | None = None,
        high: Triple | None = None,
        timestep: int | None = None,
        level: int | None = None,
        tier: int | None = None,
        **options: Any,
    ) -> Slice | Projection:
        """The plane of voxels that holds the coordinate `at` along an axis, by default the middle.

        `low` and `high` cut it to a box. Without a level, it takes the finest that gives at most 2048² voxels.
        The same goes for a refined dataset's `tier`.

        Across any other direction (x, y, z), `at` is a point, and each pixel has the voxel that holds its centre.
        `options` are then those of project(), such as width. With a `level`, it may be of an expression.
        """
        if not isinstance(axis, str):
            if level is None:
                level = level_for_plane(self.dataset(name), low, high, options.get("width"))
            options |= {"low": low, "high": high, "timestep": timestep, "level": level}
            options |= {} if tier is None else {"tier": tier}
            return self._picture({"kind": "slice", "axis": axis, "centre": at}, name, **options)
        if options:
            raise TypeError(f"a slice across {axis} takes no {', '.join(options)}: give a direction, such as (0, 0, 1)")
        dataset = self.dataset(name)
        timestep = _first_ready(dataset) if timestep is None else timestep
        return read_slice(self._gateways, dataset, timestep, level, (axis, at), (low, high), tier)

    def upload(
        self,
        name: str,
        *timesteps: Sliceable | Volume,
        first_timestep: int = 0,
        progress: bool | Progress = True,
        compare_all: bool = True,
        **description: Any,
    ) -> Json:
        """Saves arrays of shape (nz, ny, nx), one a timestep, without loading them whole. Returns the description.

        `description` may give block, origin, spacing, field, units, length_units, time_units, times, the periodic axes
        (such as "xz"), and timesteps if more will follow. Wrap an array in a Volume for another axis order, fill values
        or a change of units. Arrays that all state their times are put in that order.

        With beside="density" it is kept on that dataset's holders, and has its grid and times unless it states its own.

        It returns only once every block is saved. After an interruption, the same call carries on. It first sends the
        saved blocks again (only a sample with compare_all=False), and raises Refused if their values differ.
        `progress` is a bar on standard error, or a function of the blocks saved and the blocks in all.
        """
        description = as_given(description)
        is_numbered = description.get("timesteps", len(timesteps)) > len(timesteps) or first_timestep > 0
        volumes = as_volumes(timesteps, description, needs_times=not (is_numbered or description.get("beside")))
        dataset = describe(name, volumes, first_timestep, description)
        snapshots = [snapshot_of(volume, dataset["block"]) for volume in volumes]
        dataset = create_dataset(self._gateways, name, as_stated(dataset, description))
        if dataset["block"] != snapshots[0].block:
            snapshots = [snapshot_of(volume, dataset["block"]) for volume in volumes]
        return Upload(self._gateways, dataset, progress).run(dict(enumerate(snapshots, first_timestep)), compare_all)

    def append(
        self,
        name: str,
        *timesteps: Sliceable | Volume,
        time: float | None = None,
        first_timestep: int | None = None,
        progress: bool | Progress = True,
        compare_all: bool = True,
        **description: Any,
    ) -> Json:
        """As upload(), but adds to the end of a dataset, which it creates if there is none.

        A timestep is known by its `time` (`times` for several), unless the array states that itself. In a dataset
        without times, give `first_timestep`. So the same call again adds nothing twice. The description need not be
        repeated. What is given of it, or what the array says of its grid and units, must agree with the dataset's.
        """
        description = as_given(description) | ({} if time is None else {"times": [time]})
        description = with_time_units(self._gateways, name, description)
        volumes = as_volumes(
            timesteps, description, lambda: times_of(self._gateways, name), needs_times=first_timestep is None
        )
        request = describe_appended(volumes, first_timestep, description)
        known = find_dataset(self._gateways, name, may_be_new=not first_timestep)
        if known:
            require_chosen_grid_fits(volumes[0], request, known)
        dataset = known or describe(name, volumes, 0, description | ({} if first_timestep is None else {"times": []}))
        snapshots = [snapshot_of(volume, dataset["block"]) for volume in volumes]
        compared = compare_repeated(self._gateways, known, request, snapshots, progress, compare_all) if known else {}
        dataset = make_room(self._gateways, request, None if known else as_stated(dataset, description), name)
        if known and known["id"] != dataset["id"]:
            compared = {}
        if dataset["block"] != snapshots[0].block:  # It has another dataset's, or another loader's.
            snapshots = [snapshot_of(volume, dataset["block"]) for volume in volumes]
        numbered = dict(enumerate(snapshots, dataset["first_timestep"]))
        return Upload(self._gateways, dataset, progress).run(numbered, compare_all, compared)

    def ingest(self, name: str, outputs: Any, arrays: Any, **options: Any) -> list[Json]:
        """Loads the outputs of a simulation code that yt reads, as refined datasets. Returns their descriptions.

        `outputs` is a pattern such as "plt*", a path, a dataset of yt's, several of those, or a series of yt's.
        `arrays` is a field, such as "density" or ("gas", "density"). A list of fields gives the datasets NAME_FIELD,
        beside each other.

        The same call carries on after an interruption, and adds the outputs that have come since. With append=True the
        outputs may all be later than the dataset's. follow=True waits for new ones for ever, and a number does so until
        none has come for that many seconds. part=(I, N) loads one share of N, and `threads` limits the cores.

        `max_tier` limits the depth, and averages finer cells. units (a list for several fields), length_units,
        periodic, extensive, field_parameters, allow_gaps, fill_values, code_units, gamma, mu, geometry,
        edges, and for a curved grid low and high, are as for
        from_yt. block, beside, field, times, time_units, progress and compare_all are as for upload, and scale and
        offset as for Volume.
        """
        return ingest(self._gateways, name, outputs, arrays, **options)

    def derive(
        self,
        name: str,
        expression: str,
        *,
        field: str = "",
        units: str = "",
        timesteps: Iterable[int] | str = "all",
        progress: bool | ShareDone = True,
    ) -> Json:
        """Has the holders work out and save a dataset, such as "sqrt(vx**2 + vy**2)". Returns its description.

        The same call carries on after an interruption, and adds the timesteps that have come since. Reductions and
        projections need no such dataset: they take an expression in place of a name.
        """
        listed = timesteps if isinstance(timesteps, str) else list(timesteps)
        request = {"expression": expression, "field": field, "units": units, "timesteps": listed}
        return call_to_make(self._gateways, name, "derive", request, progress)

    def copy(self, source: str, name: str, *, beside: str = "", progress: bool | ShareDone = True) -> Json:
        """Has the holders copy every saved block, bit for bit, into a new dataset. Returns its description.

        The copy takes uploads and appends. The same call carries on after an interruption.
        """
        return call_to_make(self._gateways, name, "copy", {"source": source, "beside": beside}, progress)

    def move(self, name: str, *, beside: str) -> Json:
        """Moves a saved dataset to another's holders, in the background, as if it had been uploaded beside that."""
        dataset = self.dataset(name)
        path = f"{dataset_path(name)}?dataset_id={dataset['id']}"
        return call_patiently(self._gateways, "PUT", path, dataset | {"beside": beside})

    def close(self) -> None:
        self._gateways.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _fetch_frame(self, race: Race, url: str, request: Json, **options: Any) -> Frame:
        png = self._gateways.exchange(
            url,
            "POST",
            "/v1/frames",
            lambda: race.text_of(url, request).encode(),
            timeout_s=race.seconds_left() + 1,
            hangup=race.hangup,
            headers=self._gauge.headers(),
            timing=(timing := Timing()),
            **options,
        )
        self._gauge.note_frame(len(png), timing)
        return Frame(png)

    def _post(self, race: Race, url: str, request: Json) -> None:
        def repeat() -> None:
            with contextlib.suppress(DlvrError):  # The first call may be alive, and the cause of a refusal.
                race.deliver(self._fetch_frame(race, url, request, longest_idle_s=BRIEF_IDLE_S))

        fallback = Fallback(self._gauge.receipt_s(), lambda: threading.Thread(target=repeat, daemon=True).start())
        try:
            race.deliver(self._fetch_frame(race, url, request, fallback=fallback))
        except Unreachable as failure:
            race.give_up_on(url, failure)
        except Refused as refusal:
            race.refuse(url, refusal)
        except DlvrError as error:
            race.deliver(error)
