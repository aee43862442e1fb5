"""The one place that knows how a unit that is named in text relates to another."""

from __future__ import annotations

import re
import warnings
from datetime import datetime, timedelta
from fractions import Fraction

from .errors import BadVolume

_PREFIXES = {
    "fem": -15,
    "pic": -12,
    "nan": -9,
    "mic": -6,
    "mil": -3,
    "cen": -2,
    "dec": -1,
    "kil": 3,
    "meg": 6,
    "gig": 9,
}
_PREFIX_SYMBOLS = dict(zip("fpnumcdkMG", _PREFIXES.values(), strict=True)) | dict.fromkeys("\xb5\u03bc", -6)

# Symbols, names, and the size in metres or seconds. astropy knows neither CF's plurals nor "metre".
_LENGTHS_AND_TIMES = (
    ("m", "meter|metre", "m", "1"),
    ("", "micron", "m", "1e-6"),
    ("\xc5|\u212b", "angstrom", "m", "1e-10"),
    ("", "ft|foot|feet", "m", "0.3048"),
    ("", "au|astronomical[ _]unit", "m", "149597870700"),
    ("ly", "lyr|light[ _-]?year", "m", "9460730472580800"),
    ("pc", "parsec", "m", "3.0856775814913674e16"),
    ("s|sec", "sec|second", "s", "1"),
    ("", "min|minute", "s", "60"),
    ("", "h|hr|hour", "s", "3600"),
    ("", "d|day", "s", "86400"),
    ("yr", "yr|year", "s", "31557600"),
)
_SPELLINGS = {"kelvin": "K", "degk": "K", "cc": "cm3", "jy": "Jy", "beam": "beam", "millibars": "mbar"}
_MILLI_OR_MEGA = re.compile(r"(?<![a-zA-Z])m(pc|yr|ly)(?![a-zA-Z])")  # Astronomers who write so mean Mpc and Myr.
_YEARS = re.compile("yr|year", re.IGNORECASE)
_NO_UNITS = re.compile(r"|-+|\?+|na|NA|a\.u\.|(?i:n/a|none|unknown|unspecified|arb.*)")  # Not nA, or A.U.


def _parts_of(units: str) -> tuple[str, int, Fraction] | None:
    """Of a length or a time: "m" or "s", its prefix's power of ten, and its size without that."""
    for symbols, names, base, size in _LENGTHS_AND_TIMES:
        if symbols and (found := re.fullmatch(f"([{''.join(_PREFIX_SYMBOLS)}]?)(?:{symbols})", units.strip())):
            return base, _PREFIX_SYMBOLS.get(found[1], 0), Fraction(size)
        spelt = f"(femto|pico|nano|micro|milli|centi|deci|kilo|mega|giga|)(?:{names})s?"
        if found := re.fullmatch(spelt, units.strip().lower()):
            return base, _PREFIXES.get(found[1][:3], 0), Fraction(size)
    return None


def metres(units: str) -> float | None:
    parts = _parts_of(units)
    return float(f"1e{parts[1]}") * float(parts[2]) if parts and parts[0] == "m" else None


def _for_astropy(units: str) -> str:
    return re.sub("[a-zA-Z]+", lambda word: _SPELLINGS.get(word[0].lower(), word[0]), re.sub("[{}]", "", units))


def _has_product_after_slash(units: str) -> bool:
    """W/m.K divides by the kelvin, and Jy/beam.km/s multiplies by the kilometre."""
    bare = re.sub(r"(?:\*\*|\^)?\([^()]*\)|(?:\*\*|\^)?[-+]?\d+(?:\.\d+)?", "x", units)
    return bool(re.search(r"/\s*\w+[\s.*]+\w", bare))


def factor(own: str, wanted: str) -> Fraction | None:
    """What a number in its `own` units is multiplied by. None if no factor is known to do that."""
    if own == wanted or _NO_UNITS.fullmatch(own):
        return Fraction(1)
    (own, _, since), (wanted, _, wanted_since) = own.partition(" since "), wanted.partition(" since ")
    if since and respelled(f"days since {since}") != respelled(f"days since {wanted_since}"):
        return None
    if _MILLI_OR_MEGA.findall(own) != _MILLI_OR_MEGA.findall(wanted):
        return None
    if since.endswith(")") and bool(_YEARS.search(own)) != bool(_YEARS.search(wanted)):  # Its calendar has its own.
        return None
    if (ours := _parts_of(own)) and (theirs := _parts_of(wanted)):
        return Fraction(10) ** (ours[1] - theirs[1]) * ours[2] / theirs[2] if ours[0] == theirs[0] else None
    if _for_astropy(own) != _for_astropy(wanted) and any(map(_has_product_after_slash, (own, wanted))):
        return None
    try:
        from astropy.units import Unit

        with warnings.catch_warnings():
            warnings.simplefilter("ignore")  # Of spellings that it reads but dislikes.
            zero, one = Unit(_for_astropy(own)).to(_for_astropy(wanted), [0, 1])
        # A logarithm has no factor. astropy's own rounding makes 0.001 into 0.0010000000000000002.
        return None if zero else Fraction(f"{one:.14g}")
    except ImportError as error:
        raise BadVolume(f"converting {own} to {wanted} needs astropy. Install it, or name no other units.") from error
    except (ValueError, TypeError):
        return None


def converted(number: float, by: Fraction) -> float:
    """As if it had been typed in the other units: 0.07 s are 70 ms, to the bit."""
    return float(Fraction(repr(float(number))) * by)


_FIRST_MODIFIED_JULIAN_DAY = datetime(1858, 11, 17)


def _fits_start(time_units: str) -> Fraction | None:
    """In days, of units such as "s since MJDREFI 60000 since MJDREFF 0.5". Writers put in a zero by default."""
    said = dict(start.partition(" ")[::2] for start in time_units.split(" since ")[1:])
    try:
        for key, first in ("MJDREF", "0"), ("JDREF", "2400000.5"):
            parts = [said[it] for it in ([key + "I", key + "F"] if key + "I" in said else [key]) if it in said]
            if days := sum(map(Fraction, parts)):
                return days - Fraction(first)
        span = datetime.fromisoformat(said["DATEREF"]) - _FIRST_MODIFIED_JULIAN_DAY
    except (KeyError, TypeError, ValueError):
        return None
    return Fraction(span // timedelta(microseconds=1), 86400 * 10**6)


def counted_like(time: float, own: str, wanted: str) -> float | None:
    """A time since one FITS file's start, in another's units. None for any other pair of units."""
    if own == wanted or (ours := _fits_start(own)) is None or (theirs := _fits_start(wanted)) is None:
        return None
    unit = wanted.partition(" since ")[0]
    by, day = factor(own.partition(" since ")[0], unit), factor("d", unit)
    return float(Fraction(repr(float(time))) * by + (ours - theirs) * day) if by and day else None


_LAST_JULIAN_YEAR = 1582
_SINCE_A_DATE = re.compile(
    r"([a-z]*(?:second|minute|hour|day))s? since (\d{1,4})-(\d\d?)-(\d\d?)"
    r"(?:[ T](\d\d?)(?::(\d\d?)(?::(\d\d?)(?:\.0*)?)?)?)? ?(?:Z|UTC|\+00:?00)?",
    re.IGNORECASE,
)


def epoch_of(time_units: str) -> datetime | None:
    """The date that they count from, if it is of today's calendar."""
    if not (parts := _SINCE_A_DATE.fullmatch(time_units)):
        return None
    year, month, day, hour, minute, second = map(int, parts.groups("0")[1:])
    return datetime(year, month, day, hour, minute, second) if year > _LAST_JULIAN_YEAR else None


def respelled(time_units: str) -> str:
    """One spelling for "hours since 2020-01-01" and "hour since 2020-1-1T00:00:00Z", by the gateways' rule."""
    date, _, calendar = time_units.partition(" (")
    if not (parts := _SINCE_A_DATE.fullmatch(date)):
        return time_units
    unit, *numbers = parts.groups("0")
    return "{}s since {}-{}-{} {}:{}:{}".format(unit.lower(), *map(int, numbers)) + calendar
