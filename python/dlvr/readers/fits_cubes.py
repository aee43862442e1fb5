"""FITS images of three axes or more, compressed ones too."""

from __future__ import annotations

import bz2
import contextlib
import gzip
import lzma
import math
import re
import warnings
import zlib
from pathlib import Path
from typing import Any

import numpy as np

from ..encoding import Encoding
from ..errors import BadVolume
from ..grid import TURNED, Axis, Extent, axes_along, role_of
from ..metadata.described import Described, LazyArray
from ..pieces import boxes
from ..units import factor
from .raw_array import RawArray

_SIGN_BIT = 1 << 63
_USUAL_BLANK = 1 - (1 << 31)

_SPECTRAL_KINDS = "FREQ", "ENER", "WAVN", "VRAD", "WAVE", "VOPT", "ZOPT", "AWAV", "VELO", "BETA", "FELO"
_TIME_SCALES = "UTC", "TAI", "IAT", "TT", "TDT", "ET", "UT1", "UT", "GMT", "GPS", "TCG", "TCB", "TDB", "LOCAL"
_OF_AXES = re.compile(r"(NAXIS|CTYPE|CUNIT|CRVAL|CRPIX|CDELT|CROTA|P[VS](?=\d+_)|PC|CD)(\d+)(?:_(\d+))?")
_NUMBERS_OF_AXES = re.compile(r"(CRVAL|CRPIX|CDELT)\d+|(PC|CD)\d+_\d+")
_INHERITED = re.compile(
    r"BUNIT|BTYPE|TIME(UNIT|OFFS)?|(M?JD|DATE)REF.?|DATE-OBS|(CTYPE|CUNIT|CRVAL|CRPIX|CDELT|CROTA)\d+|(PC|CD)\d+_\d+"
)

UNPACKERS: dict[bytes, Any] = {b"\x1f\x8b": gzip.open, b"BZh": bz2.open, b"\xfd7zXZ": lzma.open}


def _require_sound_packing(path: Path, unpack: Any) -> None:
    """The checksum comes at the end, where astropy does not look."""
    try:
        with unpack(path) as file:
            while file.read(1 << 20):
                pass
    except (OSError, EOFError, zlib.error, lzma.LZMAError) as error:
        raise BadVolume(f"it is damaged or incomplete ({error}). Copy it again.") from error


def _units_with_wrong_checksums(path: Path) -> set[int]:
    """By the DATASUM that a unit may have. That of a unit in tiles is of its table."""
    from astropy.io import fits

    def is_wrong(hdu: Any) -> bool:
        is_cube = hdu.header.get("ZNAXIS", hdu.header.get("NAXIS", 0)) >= 3
        return bool(is_cube and "DATASUM" in hdu.header and hdu.verify_datasum() == 0)

    with fits.open(path, do_not_scale_image_data=True, disable_image_compression=True) as hdus:
        return {number for number, hdu in enumerate(hdus) if is_wrong(hdu)}


def _without_blanks(values: Any, path: Path, number: int) -> Any:
    """Floats in tiles are quantized, with the lowest integers for NaN. astropy 5.2 scales those like any others."""
    from astropy.io import fits

    with fits.open(path, disable_image_compression=True) as hdus:
        header, rows = hdus[number].header, hdus[number].data

        def column(name: str, absent: float) -> Any:
            return rows[name] if name in rows.names else np.full(len(rows), header.get(name, absent))

        sides = [header.get(f"ZTILE{n}", values.shape[-1] if n == 1 else 1) for n in range(values.ndim, 0, -1)]
        is_blank = np.zeros(values.shape, bool)
        packings = zip(column("ZSCALE", 0), column("ZZERO", 0), column("ZBLANK", np.nan), strict=True)
        for tile, (scale, zero, blank) in zip(boxes(values.shape, sides), packings, strict=True):
            if values.dtype.kind != "f":
                is_blank[tile] = values[tile] == blank
            elif scale:
                # Dithering moves a blank, and true values begin ten steps above it, which rounding may hide.
                near = np.nan_to_num(blank, nan=_USUAL_BLANK) + np.array([-2.0, 2.0, 8.0])
                low, high, least_true = (zero + scale * near).astype(values.dtype)
                own = values[tile]
                is_far_off = not np.any((own > high) & (own < high + scale * 2.0**29))
                is_blank[tile] = (own >= low) & (own <= high) & ((own < least_true) | is_far_off) & (own != 0)
    masked = values.view(np.ma.MaskedArray)
    masked.mask = is_blank
    return masked if is_blank.any() else values


def _values(stored: Any, header: Any) -> Described:
    scale, offset = header.get("BSCALE", 1.0), header.get("BZERO", 0.0)
    fills = [header[key] for key in ("BLANK", "ZBLANK") if key in header and stored.dtype.kind in "iu"]
    if stored.dtype.str[1:] == "i8" and (scale, offset) == (1, _SIGN_BIT):  # float64 would round the small ones to 0.
        unsigned = LazyArray(stored.shape, np.dtype("u8"), lambda key: stored[key].astype("u8") ^ np.uint64(_SIGN_BIT))
        return Described(unsigned, Encoding(tuple(fill + _SIGN_BIT for fill in fills)))
    return Described(stored, Encoding(tuple(fills), scale=scale, offset=offset))


def _kind(header: Any, n: int) -> str:
    return str(header.get(f"CTYPE{n}", "")).strip()


def _is_time(header: Any, n: int) -> bool:
    """Its kind may go on, as TT(TAI) and UTC--TAB do."""
    kind = _kind(header, n).upper()
    return kind == "TIME" or (header["NAXIS"] > 3 and re.split("[-(]", kind)[0] in ("TIME", *_TIME_SCALES))


def _renumbered(header: Any, order: list[int]) -> Any:
    """With the axes that `order` lists as 1, 2, 3 and so on, and no card that is not of those."""
    from astropy.io.fits import Card

    new, cards = {str(old): str(n) for n, old in enumerate(order, 1)}, [Card("NAXIS", len(order))]
    for found in filter(None, map(_OF_AXES.fullmatch, header)):
        name, first, second = found.groups()
        if len(first) == 1 and first not in new:
            continue
        second = new.get(second, second) if name in ("PC", "CD") else second
        key, value = name + new.get(first, first) + (f"_{second}" if second else ""), _axis_value(header, found[0])
        # WCS misreads an exponent with D, and astropy would write only some of a number's digits.
        cards.append(Card.fromstring(f"{key:8}= {value:.17E}") if isinstance(value, float) else Card(key, value))
    return type(header)(cards)


def _axis_value(header: Any, key: str) -> Any:
    """WCS would take 1 or 0 for a number that is none."""
    from astropy.io.fits import VerifyError

    with contextlib.suppress(VerifyError):
        value = header[key]
        if not _NUMBERS_OF_AXES.fullmatch(key) or (isinstance(value, int | float) and math.isfinite(value)):
            return value
    raise BadVolume(f"its card {key} is malformed, or is not a number. Correct it, or remove it.")


def _place(found: Described, header: Any) -> None:
    """Time, and a single value of something other than a length, may come before the axes in space."""

    def is_aside(n: int) -> bool:
        is_other = _kind(header, n).upper() not in ("", "LINEAR") and not role_of(_kind(header, n))
        return _is_time(header, n) or (is_other and found.shape[-n] == 1)

    numbers = list(range(1, len(found.shape) + 1))
    _place_first_three(found, header)
    if sum(not is_aside(n) for n in numbers) < 3 or not any(map(is_aside, (1, 2, 3))):
        return
    found.former_descents = [axis.descends for axis in found.axes]
    order = sorted(numbers, key=is_aside)
    shape = tuple(found.shape[-n] for n in reversed(order))
    in_order = Described(np.broadcast_to(0, shape))
    _place_first_three(in_order, _renumbered(header, order))
    found.irregularity = in_order.irregularity
    for n, axis in zip(order, reversed(in_order.axes), strict=True):
        found.axes[-n] = axis


def _place_first_three(found: Described, header: Any) -> None:
    """Only linear axes place a cube in space. The sky stays as it is stored, and a spectrum is made to rise."""
    from astropy.wcs import WCS

    count = len(found.shape)
    kinds = [_kind(header, n) for n in (1, 2, 3)]
    has_axes = any(key in header for n in (1, 2, 3) for key in (f"CDELT{n}", f"CD{n}_{n}", f"CTYPE{n}"))
    if not has_axes and all(header.get(f"PC{n}_{n}", 1) == 1 and not header.get(f"CRVAL{n}") for n in (1, 2, 3)):
        return
    if any(kind.upper() not in ("", "LINEAR") and role_of(kind) not in ("x", "y", "z") for kind in kinds):
        if any(role_of(kind) == "angle" for kind in kinds):
            found.axes[-1] = Axis("angle")
        else:
            found.axes[-1] = Axis(extent=Extent(0, 1))  # Not all have one, so the user hears that there is no scale.
            for n in range(1, count + 1):
                step = header.get(f"CD{n}_{n}", header.get(f"CDELT{n}", 1) * header.get(f"PC{n}_{n}", 1))
                if step < 0 and _kind(header, n).upper().startswith(_SPECTRAL_KINDS):
                    found.axes[-n] = Axis(extent=Extent(0, -1))
                    break
        return
    has_step = [any(key.startswith((f"CDELT{n}", f"CD{n}_")) for key in header) for n in (1, 2, 3)]
    has_cd_matrix = any(key.startswith("CD") and "_" in key for key in header)
    if not any(has_step):
        has_step = [any(key.startswith(f"PC{n}_") for key in header) for n in (1, 2, 3)]
    elif not has_cd_matrix:
        for n in (1, 2, 3):  # A row of length 1 only turns or mirrors its axis.
            length = np.linalg.norm([header.get(f"PC{n}_{m}", float(n == m)) or 0 for m in (1, 2, 3)])
            has_step[n - 1] |= bool(length) and not np.isclose(length, 1)
    for n in (1, 2, 3) if has_cd_matrix else ():
        if not any(f"CD{n}_{m}" in header for m in (1, 2, 3)):  # Many writers give a matrix for two axes only.
            header[f"CD{n}_{n}"] = header.get(f"CDELT{n}", 1.0)
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        world = WCS(_renumbered(header, [1, 2, 3]), naxis=3, fix=False)
        matrix = world.pixel_scale_matrix
    start = world.wcs.crval + matrix @ (0.5 - world.wcs.crpix)
    axes = axes_along(start, matrix.T, [str(header.get(f"CUNIT{n}", "")).strip() for n in (1, 2, 3)])
    if axes is None or any((header.get(f"CROTA{n}") or 0) % 360 for n in (1, 2, 3)):
        found.irregularity = TURNED
        return
    for number, axis in enumerate(axes):
        if any(has_step) and not has_step["xyz".index(axis.role)]:
            # The standard's step of 1 has no common measure with the others. Any axis without an extent shows that,
            # and a mirrored one needs its own.
            is_mirrored = axis.descends and found.shape[count - 1 - number] > 1
            next((other for other in axes if is_mirrored and not other.descends), axis).extent = None
        axis.role = role_of(kinds["xyz".index(axis.role)]) or axis.role
        found.axes[count - 1 - number] = axis


def _start(header: Any, *, has_defaults: bool = False) -> str:
    """As it follows a unit. astropy writes the first modified Julian day into headers that have none."""
    starts = {key: header[key] for key in header if key.startswith(("MJDREF", "JDREF", "DATEREF"))}
    is_stated = has_defaults or any(it not in (0, "1858-11-17") for it in starts.values())
    return "".join(f" since {key} {start}" for key, start in starts.items() if is_stated)


def _time_axis(header: Any, n: int, size: int) -> Axis:
    kind, has_first = _kind(header, n).upper(), f"CRVAL{n}" in header
    step = header.get(f"CD{n}_{n}", header.get(f"CDELT{n}", 1) * header.get(f"PC{n}_{n}", 1))
    start = _start(header, has_defaults=kind == "TIME")
    unit, own_unit = header.get(f"CUNIT{n}", header.get("TIMEUNIT", "s")), header.get("TIMEUNIT", "s")
    units = unit + start
    has_step = size > 1 and (step != 1 or f"CUNIT{n}" in header)
    offset = header.get("TIMEOFFS", 0)
    by = factor(own_unit, unit) if offset else 1
    if kind.endswith(("-TAB", "-LOG")) or not (has_first or has_step) or by is None:
        return Axis("t", time_units=units)
    pixels = np.arange(size) + 1.0 - header.get(f"CRPIX{n}", 0)
    times = header.get(f"CRVAL{n}", 0) + float(offset * by) + step * pixels
    return Axis("t", times=times, time_units=units, has_own_start=not (has_first and (start or kind == "TIME")))


def _find_time(found: Described, header: Any) -> None:
    found.time = float(time) if isinstance(time := header.get("TIME"), int | float) else None
    found.time_units = "" if found.time is None else str(header.get("TIMEUNIT", ""))
    found.date = "" if found.time is None else _start(header)
    for n in range(1, len(found.shape) + 1):
        if _is_time(header, n):
            is_outranked = found.time is not None and found.shape[-n] == 1 and _kind(header, n).upper() != "TIME"
            found.axes[-n] = Axis("t") if is_outranked else _time_axis(header, n, found.shape[-n])
            if found.axes[-n].has_own_start:
                found.date = str(header.get("DATE-OBS", ""))
            elif found.axes[-n].times is not None:  # Its units have its date.
                found.date = ""
            # Releases up to 0.4.0 left out the offset, and a dataset does not say which release made it.
            found.has_unrecorded_clock = found.axes[-n].times is not None and bool(header.get("TIMEOFFS"))
    found.has_unrecorded_clock |= bool(found.date)


def _group_of(name: str, number: int, earlier: list[str]) -> str:
    """Nothing says that two units of a file are of one field, so each has a name of its own."""
    name = "PRIMARY" if name in ("", "COMPRESSED_IMAGE") else name
    return f"extension{number}" if name in earlier or (earlier and name == "PRIMARY") else name


def _whole_header(hdu: Any, primary: Any) -> Any:
    """With what it inherits."""
    header = hdu.header.copy()
    if header.get("INHERIT") is True:
        header.extend([card for card in primary.header.cards if _INHERITED.fullmatch(card.keyword)], unique=True)
    return header


def read_fits(path: Path) -> dict[str, Described]:
    from astropy.io import fits

    with path.open("rb") as file:
        start = file.read(8)
    unpack = next((unpack for magic, unpack in UNPACKERS.items() if start.startswith(magic)), None)
    if unpack:
        _require_sound_packing(path, unpack)
    cubes: dict[int, tuple[str, Described]] = {}
    with warnings.catch_warnings():
        warnings.filterwarnings("error", "File may have been truncated")
        try:
            # Unscaled data stays mapped, where scaled data would be loaded whole.
            hdus = list(fits.open(path, do_not_scale_image_data=True))
        except OSError as error:
            raise BadVolume(f"it is no whole FITS file ({error}). Unpack any other compressed format first.") from error
        wrong_checksums = _units_with_wrong_checksums(path)
        for number, hdu in enumerate(hdus):
            if hdu.is_image and hdu.header["NAXIS"] >= 3:
                header, stored = _whole_header(hdu, hdus[0]), hdu.data
                if isinstance(hdu, fits.CompImageHDU):
                    stored = _without_blanks(stored, path, number)
                elif not unpack:
                    stored = RawArray(path, hdu.fileinfo()["datLoc"], stored.shape, stored.dtype)
                found = _values(stored, header)
                found.has_wrong_checksum = number in wrong_checksums
                if isinstance(stored, RawArray) and (found.has_wrong_checksum or "DATASUM" not in header):
                    found.find_gap = stored.find_gap
                _place(found, header)
                found.field, found.units = header.get("BTYPE", ""), header.get("BUNIT", "")
                found.group = _group_of(hdu.name, number, [cube.group for _, cube in cubes.values()])
                _find_time(found, header)
                cubes[number] = str(header.get("EXTNAME", number)), found
    fields = [found.field for _, found in cubes.values()]
    for _, found in cubes.values():
        if found.field and fields.count(found.field) == 1:  # BTYPE tells it from the others.
            found.group = ""
    names = [name for name, _ in cubes.values()]
    return {name if names.count(name) == 1 else str(number): found for number, (name, found) in cubes.items()}
