"""Makes timesteps into one dataset: their order, and the description that they share."""

from __future__ import annotations

import itertools
import math
import re
import warnings
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

from .errors import BadVolume
from .field_match import FieldMatch, field_match_of, is_same_group
from .pieces import BLOCKS, MOST_BLOCKS
from .quantities import in_units, units_of
from .units import converted, counted_like, factor, respelled
from .volume import Sliceable, Volume

if TYPE_CHECKING:
    from .frame import Json

_USUAL_MOST_BLOCKS = 32768
_LONGEST_LABEL = 256
_NUMBER = re.compile(r"(\d+(?:\.\d+)?)")
_PART = re.compile(
    r"(?<![a-z])(?:cpu|rank|proc|processor|(?<=\.)grid|block|tile|patch|piece)[-_.=]?(\d+)", re.IGNORECASE
)


def as_given(options: Json) -> Json:
    """None stands for an option that was left out."""
    return {key: value for key, value in options.items() if value is not None}


def _bare(stated: Json, volumes: Sequence[Volume]) -> Json:
    """With its lengths and times in the dataset's units. Where none are named, the spacing and the times name them."""
    stated = dict(stated)
    for key, of_units in ("spacing", "length_units"), ("origin", "length_units"), ("times", "time_units"):
        if own := units_of(stated.get(key)):
            named = stated.get(of_units) or (volumes[0].length_units if volumes and key != "times" else "")
            stated[of_units] = named or ("" if key == "origin" else own)
            stated[key] = in_units(stated[key], stated[of_units], f"the {key}", BadVolume)
    return stated


def _of_one_date(volumes: list[Volume], stated: Json) -> list[Volume]:
    """Times that their units do not tie to their files' dates cannot be compared if those differ."""
    timed = [volume for volume in volumes if volume.time is not None]
    dated = next((volume for volume in timed if volume.has_unrecorded_clock), None)
    if not dated or not (other := next((it for it in timed if it.source.date != dated.source.date), None)):
        return volumes
    if "times" not in stated:
        raise BadVolume(
            f"{dated.name} and {other.name} state different dates, and their times may count from those or from the "
            "start of the run. Give the times with --times, or times=."
        )
    return [volume.dated(None, "") for volume in volumes]


def _require_clear_times(volumes: Sequence[Volume], earlier_times: Callable[[], Sequence[float]]) -> None:
    """Refuses a time that has two readings."""
    for volume in volumes:
        if volume.doubt_of_time:
            raise BadVolume(f"{volume.name}: {volume.doubt_of_time}")
    unsure = [volume for volume in volumes if volume.time is not None and volume.has_unrecorded_clock]
    # A time that the dataset has already shows that the clock is the same, since that timestep's values are compared.
    if unsure and (earlier := set(earlier_times())) and earlier.isdisjoint(it.time for it in unsure):
        raise BadVolume(
            f"{unsure[0].name}: its time, {unsure[0].time}, rests on a date or an offset in its header, and the "
            "dataset's may rest on another. Give its time on the dataset's clock with --times, or times=."
        )


def _on_one_clock(volumes: list[Volume], stated: Json) -> list[Volume]:
    """Times from other dates are brought to the first's. Those from no stated start count only if they carry on."""
    units = volumes[0].time_units if volumes else ""
    recounted = [counted_like(it.time, it.time_units, units) if it.time is not None else None for it in volumes]
    volumes = [it if time is None else it.dated(time, units) for it, time in zip(volumes, recounted, strict=True)]
    times = [it.time for it in volumes if it.time is not None and it.time_units == units]
    differ = len(set(times)) == len(volumes) and len({it.source.date for it in volumes}) == 1
    agree = differ and (times == sorted(times) or not all(it.may_count_from_own_start for it in volumes))
    is_placeholder = times == [0] and volumes[0].is_only_moment
    if agree and not is_placeholder and "times" not in stated:
        return volumes
    return [it.dated(None, "") if it.may_count_from_own_start else it for it in volumes]


def as_volumes(
    timesteps: Sequence[Sliceable | Volume],
    stated: Json,
    earlier_times: Callable[[], Sequence[float]] = tuple,
    *,
    needs_times: bool = True,
) -> list[Volume]:
    """In the order of their own times, if they all have one. What is `stated` holds for each.

    `earlier_times` gives those of the dataset that they are appended to. Timesteps that are loaded by their numbers, or
    beside another dataset, can do without times, so a doubtful one is then left out.
    """
    place = {"spacing": stated["spacing"]} if stated.get("spacing") is not None else {}
    if stated.get("origin") is not None:
        place["origin"] = 0, 0, 0  # So that none is looked for. The true one follows, with its units.
    volumes = [(it if isinstance(it, Volume) else Volume(it, **place)).restated(stated) for it in timesteps]
    volumes = _on_one_clock(volumes, stated)
    volumes = _of_one_date(volumes, stated)
    if "times" not in stated and needs_times:
        _require_clear_times(volumes, earlier_times)
    times = [volume.time for volume in volumes if volume.time is not None]
    units = {respelled(volume.time_units): volume.time_units for volume in volumes}.values()
    if len(times) == len(volumes) and len(units) > 1 and "times" not in stated:
        cure = "Give --time-units or --times (time_units= or times=)"
        raise BadVolume(f"the arrays count time differently, in {sorted(units)}. {cure}.")
    if "times" not in stated:
        _require_other_moments(volumes)
    if len(times) < len(volumes) or len(units) > 1 or len(set(times)) == 1:
        _require_listed_in_time(volumes, stated)
        require_numbered_in_order([volume.path for volume in volumes])
        return volumes
    if times == sorted(times, reverse=True) and not all(volume.has_arrays_time for volume in volumes):
        return volumes  # The user has given times that fall, as redshifts do.
    if "times" not in stated:
        return [volumes[n] for n in sorted(range(len(times)), key=times.__getitem__)]
    _require_listed_in_time(volumes, stated)
    return volumes


def _require_listed_in_time(volumes: Sequence[Volume], stated: Json) -> None:
    """By those of their own times that can be compared. A run that is listed from its end must not run forwards."""
    timed = [(volume.time, volume.time_units) for volume in volumes if volume.time is not None]
    times = [converted(time, by) for time, units in timed if (by := factor(units, timed[0][1]))]
    given = list(_bare(stated, volumes).get("times", []))
    if times not in (sorted(times), sorted(times, reverse=given == sorted(given, reverse=True))):
        raise BadVolume(f"the arrays' own times, {times}, are out of order. List them in the order of time.")


def _require_other_moments(volumes: Sequence[Volume]) -> None:
    """Parallel codes write a file for each part of a moment. A time that one file's arrays all share is the file's."""
    cure = (
        "If they are parts of one volume, give --join, or use dlvr.join_parts or dlvr.from_yt. If they are timesteps, "
        "give --times, or times=."
    )
    moments = {(volume.path, volume.time) for volume in volumes}
    if len(moments) > 1 or not all(volume.path for volume in volumes):
        firsts: dict[float, Volume] = {}
        for volume in volumes:
            if volume.time is not None and (first := firsts.setdefault(volume.time, volume)) is not volume:
                raise BadVolume(f"{first.name} and {volume.name} both state the time {volume.time:g}. {cure}")
        if len(firsts) == len(volumes):
            return
    for earlier, later in itertools.pairwise(volume.path for volume in volumes):
        ours, theirs = _PART.split(earlier), _PART.split(later)
        if ours != theirs and ours[::2] == theirs[::2]:
            raise BadVolume(f"{earlier} and {later} are named like parts of one moment. {cure}")


def _as_version(number: str) -> list[int]:
    return [int(part) for part in number.split(".")]


def _count_evenly(versions: Sequence[list[list[int]]], place: int) -> bool:
    """As the last numbers of run1.8, run1.16 and run1.24 do."""
    steps = [b[place][-1] - a[place][-1] for a, b in itertools.pairwise(versions) if min(len(a), len(b)) > place]
    return len(steps) > 1 and len(set(steps)) == 1


def require_numbered_in_order(paths: Sequence[str], order: str = "time") -> None:
    """For files with no times. Refuses s10 before s2, as a shell sorts, and t0.5 before t0.25, as `ls -v` does."""
    parts = [_NUMBER.split(path) for path in paths]
    numbers = [(place, text) for some in parts for place, text in enumerate(some) if place % 2]
    # Where run3.10 is among them, the point parts two whole numbers.
    pairs = {place for place, text in numbers if re.search(r"\.\d+0$", text)}
    fractions = {place for place, text in numbers if "." in text} - pairs
    versions = [[_as_version(text) for text in some[1::2]] for some in parts]
    rise_as_versions = versions == sorted(versions)
    refusals, falling = [], 0
    for (earlier, later), (ours, theirs) in zip(itertools.pairwise(paths), itertools.pairwise(parts), strict=True):
        if ours[::2] != theirs[::2] or ours == theirs:
            continue
        place = next(place for place, text in enumerate(ours) if text != theirs[place])
        a, b = ours[place], theirs[place]
        falls = float(a) > float(b) if place in fractions else _as_version(a) > _as_version(b)
        falling += falls
        is_misread = falls and rise_as_versions and not _count_evenly(versions, place // 2)
        if is_misread or (falls and (a < b or a.startswith(b))):
            example = "" if place in fractions else ", for example with $(ls -v PATTERN)"
            refusals.append(
                f"{earlier} comes before {later}, as names are sorted. List the files in the order of {order}{example}"
                + (", or load them one at a time with --first-timestep." if order == "time" else ".")
            )
    counts_down = len(refusals) < falling == len(paths) - 1  # As z10, z6 and z3 do, which no sorting gives.
    if refusals and not counts_down:
        raise BadVolume(refusals[0])


def _require_one_quantity(volumes: Sequence[Volume], stated: Json) -> None:
    """Names may count timesteps, as rho_0001 and rho_0002 do. A `stated` field says that any names mean one thing."""
    named = [volume for volume in volumes if volume.field and "field" not in stated]
    others = [volume for volume in named if volume.field != named[0].field]
    matches = [field_match_of(volume.field, named[0].field) for volume in others]
    has_times = "times" in stated or all(volume.time is not None for volume in volumes)
    most = FieldMatch.UNCLEAR if has_times or FieldMatch.COUNTED in matches else FieldMatch.COUNTED
    for volume, match in zip(others, matches, strict=True):
        if match > most or (volume.time is not None and volume.time == named[0].time):
            raise BadVolume(
                f"one array is {named[0].field!r} and another {volume.field!r}, but a dataset is one field. If they "
                "are the same, name it with --field, or field=."
            )
    groups = [volume.group for volume in named if volume.group]
    strangers = [group for group in groups if not is_same_group(group, groups[0])]
    if not named and "field" not in stated:  # Then a group names its array, as an extension of FITS does.
        groups = [volume.group for volume in volumes if volume.group]
        strangers = [group for group in groups if field_match_of(group, groups[0]) == FieldMatch.OTHER]
    if named and (unnamed := [volume for volume in volumes if volume.group and not volume.field]):
        groups, strangers = [named[0].group or named[0].field], [unnamed[0].group]
    if strangers:
        raise BadVolume(
            f"one array is in {groups[0]!r} and another in {strangers[0]!r}, but a dataset is one "
            "field. If they are the same, name it with --field, or field=."
        )
    if others:
        warnings.warn(f"{named[0].field!r} and {others[0].field!r} are taken for timesteps of one field", stacklevel=1)

    first = volumes[0]
    for number, volume in enumerate(volumes):
        is_scaled_alike = (volume.total_scale, volume.offset or 0) == (first.total_scale, first.offset or 0)
        in_other_units = bool(first.stored_units) and factor(volume.stored_units, first.stored_units) != 1
        is_converted = all(it.scale == 1 and not it.offset for it in (volume, first))
        if is_scaled_alike and in_other_units:
            raise BadVolume(
                f"array {number} is in {volume.stored_units}, but the first is in {first.stored_units}. Give the "
                "dataset's --units, or append it by itself, with those and the --scale that converts it."
            )
        if not (is_scaled_alike or is_converted or (in_other_units and stated.get("units", volume.units))):
            raise BadVolume(f"array {number} has another scale or offset than the first, but a dataset has one unit")


def _require_no_forgotten_fill(volumes: Sequence[Volume], fills: set[float]) -> None:
    """The fill value NaN says that an array's others are as they are meant."""
    for number, volume in enumerate(volumes):
        forgotten = sorted(fills.difference(map(float, volume.fill_values)))
        if forgotten and all(map(math.isfinite, volume.fill_values)) and volume.holds_any(forgotten):
            raise BadVolume(
                f"array {number} holds some of {forgotten}, which mean no data in another. Give it those fill_values "
                "too, or if they are true data in this one, the fill value nan."
            )


def _conversion(volumes: Sequence[Volume]) -> Json:
    """What the dataset records, so that later timesteps are held to it."""
    volume, given = volumes[0], [float(fill) for volume in volumes for fill in volume.fill_values]
    fills = set(filter(math.isfinite, given))
    _require_no_forgotten_fill(volumes, fills)
    labels = {"field": f"{volume.group}/{volume.field}" if volume.group else volume.field, "units": volume.stored_units}
    known = {key: text for key, text in labels.items() if len(text.encode()) <= _LONGEST_LABEL}
    turning: Json = {"flipped": volume.flipped, "transposed": volume.transposed}
    turning |= {"axes": volume.order} if volume.transposed else {}
    turning["turned_by_file"] = any(volume.turned_by_file for volume in volumes)
    compared = {"fills": sorted(fills)} if fills.issuperset(given) else {}
    return known | turning | compared | {"scale": volume.total_scale, "offset": volume.offset or 0}


def _shared_facts(volumes: Sequence[Volume], stated: Json) -> Json:
    """What these timesteps all say of their grid and their units. What is `stated` overrides that."""
    if not volumes:
        raise BadVolume("there is no array to upload")

    if list(stated.get("shape", own := volumes[0].shape[::-1])) != list(own):
        raise BadVolume(f"the array's shape is {list(own)} along x, y and z, and not {stated['shape']}")

    def facts(volume: Volume) -> Json:
        place = {"origin": volume.origin, "spacing": volume.spacing}
        known = {key: [float(x) for x in value] for key, value in place.items() if value is not None}
        spellings = {key: (getattr(volume, key), getattr(volumes[0], key)) for key in ("units", "length_units")}
        units = {
            key: first if first and factor(own, first) == 1 else own for key, (own, first) in spellings.items() if own
        }
        periodic = {"periodic": volume.source.periodic} if volume.source.periodic else {}
        refined = {"refined": True} if volume.source.refinement else {}
        merged: Json = {"shape": list(volume.shape[::-1]), **units, **known, **periodic, **refined, **stated}
        return {key: [abs(float(x)) for x in value] if key == "spacing" else value for key, value in merged.items()}

    for number, volume in enumerate(volumes):
        if facts(volume) != facts(volumes[0]):
            cure = volume.source.cure_of_other_grid or (
                "Load it as a dataset of its own, or state what holds for all, as with --units, --origin and --spacing."
            )
            raise BadVolume(
                f"array {number} ({volume.name}) has {facts(volume)}, but the first has {facts(volumes[0])}. {cure}"
            )
    _require_one_quantity(volumes, stated)
    vouched = {"field_is_stated": True} if "field" in stated else {}
    return facts(volumes[0]) | {"conversion": _conversion(volumes) | vouched}


def _own_times(volumes: Sequence[Volume]) -> Json:
    """One that several timesteps share is that of their file, and of none of them."""
    times, units = [volume.time for volume in volumes], volumes[0].time_units
    if None in times or len(set(times)) == 1 < len(times):
        return {}
    return {"times": times} | ({"time_units": units} if units else {})


def describe(name: str, volumes: Sequence[Volume], first_timestep: int, stated: Json) -> Json:
    """The dataset that these timesteps belong to. What is `stated` overrides what they say themselves."""
    stated = _bare(stated, volumes)
    facts, first = _shared_facts(volumes, stated), volumes[0]

    def blocks_of(edge: int) -> int:
        return math.prod(math.ceil(n / edge) for n in first.shape)

    block = next((edge for edge in (32, 64, 128) if blocks_of(edge) <= _USUAL_MOST_BLOCKS), 256)
    block = first.source.refinement.block if first.source.refinement else block
    dataset: Json = {"name": name, "block": block, "timesteps": first_timestep + len(volumes), "field": first.field}
    dataset |= facts
    if dataset["block"] not in BLOCKS:
        raise BadVolume(f"block must be one of {BLOCKS}")
    dataset["block"] = int(dataset["block"])
    if blocks_of(dataset["block"]) > MOST_BLOCKS:  # The gateway would say so only when all of it had been read.
        cure = "a larger block" if blocks_of(BLOCKS[-1]) <= MOST_BLOCKS else "a part of it, or a coarser level"
        voxels = " x ".join(map(str, dataset["shape"]))
        raise BadVolume(f"{voxels} voxels are over the {MOST_BLOCKS:,} blocks of a timestep. Choose {cure}.")
    if first_timestep + len(volumes) > dataset["timesteps"]:
        raise BadVolume(f"timesteps={dataset['timesteps']} is too few for these arrays")
    own = {} if "times" in stated else _own_times(volumes)
    if own and len(volumes) < dataset["timesteps"]:
        # The gateway holds these against those of the dataset beside it, and takes the others from there.
        own["times"] = ([None] * first_timestep + own["times"] + [None] * dataset["timesteps"])[: dataset["timesteps"]]
        return own | dataset if stated.get("beside") else dataset
    return own | dataset


def as_stated(dataset: Json, stated: Json) -> Json:
    """Beside another dataset, the gateway takes the block from that one. It would take `refined` too."""
    if not stated.get("beside"):
        return dataset
    return {"refined": False} | dataset | ({} if "block" in stated else {"block": None})


def require_chosen_grid_fits(volume: Volume, request: Json, dataset: Json) -> None:
    """The gateway would refuse it only when all of it had been read, and knows no cure."""
    if bool(volume.source.refinement) != dataset.get("refined", False):
        ours, theirs = ("refined", "uniform") if volume.source.refinement else ("uniform", "refined")
        raise BadVolume(f"{volume.name} is {ours}, but the dataset is {theirs}. Load it as a dataset of its own.")
    if not (cure := volume.source.cure_of_other_grid):
        return
    own, known = ({key: it[key] for key in ("shape", "spacing", "length_units")} for it in (request, dataset))
    if own["shape"] != known["shape"] or not all(map(math.isclose, own["spacing"], known["spacing"])):
        raise BadVolume(f"{volume.name} has {own}, but the dataset has {known}. {cure}")


def describe_appended(volumes: Sequence[Volume], first_timestep: int | None, stated: Json) -> Json:
    """The request that makes room for these timesteps. It has only what they or the user say of the dataset."""
    stated = _bare(stated, volumes)
    facts = _shared_facts(volumes, stated)
    if first_timestep is not None:
        return facts | {"first_timestep": first_timestep, "count": len(volumes)}
    request = facts if "times" in stated else _own_times(volumes) | facts
    if len(request.get("times", [])) != len(volumes):
        raise BadVolume("give each appended timestep's time, or in a dataset without times the first one's number")
    return request
