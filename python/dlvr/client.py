"""The way into a cluster."""

from __future__ import annotations

import json
import os
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any
from urllib.parse import quote

from .errors import DlvrError, Unreachable
from .figures import figure
from .frame import Frame, Json, vetted
from .gateways import Gateways, to_json
from .race import Race, complete_request
from .stream import Stream
from .upload import Progress, Upload, describe
from .volume import Sliceable, Volume

if TYPE_CHECKING:
    from matplotlib.figure import Figure


class Client:
    """A user's connection to a cluster. Thread-safe.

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

    @classmethod
    def local(cls, folder: str | os.PathLike[str]) -> Client:
        """The cluster that `dlvr up --dir FOLDER` started."""
        cluster = json.loads((Path(folder) / "cluster.json").read_text())
        return cls(cluster["gateways"], cluster["token"])

    def datasets(self) -> list[Json]:
        return list(self._gateways.call("GET", "/v1/datasets"))

    def dataset(self, name: str) -> Json:
        """Its description. `ready` lists the timesteps that are wholly saved."""
        return dict(self._gateways.call("GET", f"/v1/datasets/{quote(name, safe='')}"))

    def resolve(self, request: str | Json | Frame, /, **options: Any) -> Json:
        """The request with the gateway's automatic choices written in. It gives the same look at every timestep."""
        return dict(self._gateways.call("POST", "/v1/resolve", complete_request(request, options))["shorthand"])

    def render(self, request: str | Json | Frame, /, **options: Any) -> Frame:
        """The best frame that the limit allows, for a dataset's name, a request, or a saved frame to draw again.

        `options` are a request's keys, such as timestep, limit_ms, width, camera and transfer. The gateway chooses
        what is left out. With full_detail=True the limit is ten minutes unless it is given, and anything less than
        level 0 everywhere raises NotFullDetail. Raises Refused or Late, and warns if blocks are missing.
        """
        complete = json.loads(to_json(complete_request(request, options)))
        (frame,) = Race(self._gateways, complete, self._post).start().frames()
        return vetted(frame)

    def stream(self) -> Stream:
        """For a sequence of views, each with previews. Close it, or use it in a `with`."""
        return Stream(self._gateways)

    def progressive(self, request: str | Json | Frame, /, **options: Any) -> Iterator[Frame]:
        """As render(), but gives previews before the final frame."""
        with self.stream() as stream:
            yield from stream.render(request, **options)

    def figure(self, request: str | Json | Frame, /, **options: Any) -> Figure:
        """Renders, and adds a colour bar with the field and its units, and the time. Needs Matplotlib."""
        resolved = self.resolve(request, **options)
        style = resolved["transfer"]
        linear_width = style["linear_width"] if style["scale"] == "symlog" else None
        return figure(self.render(resolved), self.dataset(resolved["dataset"]), linear_width=linear_width)

    def upload(
        self,
        name: str,
        *timesteps: Sliceable | Volume,
        first_timestep: int = 0,
        progress: bool | Progress = True,
        compare_all: bool = False,
        **description: Any,
    ) -> Json:
        """Saves arrays of shape (nz, ny, nx), one a timestep, without loading them whole. Returns the description.

        `description` may give block, origin, spacing, field, units, times, and timesteps if more will follow. Wrap an
        array in a Volume for another axis order, fill values or a change of units.

        It returns only once every block is saved. After an interruption, the same call carries on. It first sends a
        sample of the saved blocks again (all of them with compare_all), and raises Refused if their values differ.
        `progress` is a bar on standard error, or a function of the blocks saved and the blocks in all.
        """
        volumes = [array if isinstance(array, Volume) else Volume(array) for array in timesteps]
        dataset = describe(name, volumes, first_timestep, description)
        for volume in volumes:
            volume.require_fits_float32()
        Upload(self._gateways, dataset, progress).run(dict(enumerate(volumes, first_timestep)), compare_all)
        return self.dataset(name)

    def close(self) -> None:
        self._gateways.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _post(self, race: Race, url: str, request: Json) -> None:
        body, timeout_s = to_json(request).encode(), race.seconds_left() + 1
        try:
            png = self._gateways.exchange(url, "POST", "/v1/frames", body, timeout_s=timeout_s, hangup=race.hangup)
            race.deliver(Frame(png))
        except Unreachable as failure:
            race.give_up_on(url, failure)
        except DlvrError as refusal:
            race.deliver(refusal)
