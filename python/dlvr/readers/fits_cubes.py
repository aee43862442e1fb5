"""FITS images of three axes or more, compressed ones too."""

from __future__ import annotations

import warnings
from pathlib import Path
from typing import Any

import numpy as np

from ..encoding import Encoding
from ..errors import BadVolume
from ..grid import TURNED, Axis, Extent, axes_along, role_of
from ..metadata.described import Described, LazyArray

_SIGN_BIT = 1 << 63


def _values(hdu: Any, header: Any) -> Described:
    stored, scale, offset = hdu.data, header.get("BSCALE", 1.0), header.get("BZERO", 0.0)
    fills = [header["BLANK"]] if "BLANK" in header and stored.dtype.kind in "iu" else []
    if stored.dtype.str[1:] == "i8" and (scale, offset) == (1, _SIGN_BIT):  # float64 would round the small ones to 0.
        unsigned = LazyArray(stored.shape, np.dtype("u8"), lambda key: stored[key].astype("u8") ^ np.uint64(_SIGN_BIT))
        return Described(unsigned, Encoding(tuple(fill + _SIGN_BIT for fill in fills)))
    return Described(stored, Encoding(tuple(fills), scale=scale, offset=offset))


def _place(found: Described, header: Any) -> None:
    """Only linear axes place a cube in space. One of the sky, or of a spectrum, stays as it is stored."""
    from astropy.wcs import WCS

    count = len(found.shape)
    kinds = [str(header.get(f"CTYPE{n}", "")).strip() for n in (1, 2, 3)]
    if not any(key in header for key in ("CDELT1", "CD1_1", "CTYPE1")):
        return
    if any(kind.upper() not in ("", "LINEAR") and role_of(kind) not in ("x", "y", "z") for kind in kinds):
        if any(role_of(kind) == "angle" for kind in kinds):
            found.axes[-1] = Axis("angle")
        else:
            found.axes[-1] = Axis(
                extent=Extent(0, 1)
            )  # The others have none, so the user hears that there is no scale.
        return
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")
        world = WCS(header, naxis=3, fix=False)
        matrix = world.pixel_scale_matrix
    start = world.wcs.crval + matrix @ (0.5 - world.wcs.crpix)
    axes = axes_along(start, matrix.T, [str(header.get(f"CUNIT{n}", "")).strip() for n in (1, 2, 3)])
    if axes is None:
        found.irregularity = TURNED
        return
    for number, axis in enumerate(axes):
        axis.role = role_of(kinds["xyz".index(axis.role)]) or axis.role
        found.axes[count - 1 - number] = axis


def read_fits(path: Path) -> dict[str, Described]:
    from astropy.io import fits

    cubes = {}
    with warnings.catch_warnings():
        warnings.filterwarnings("error", "File may have been truncated")
        try:
            # Unscaled data stays mapped, where scaled data would be loaded whole.
            hdus = list(fits.open(path, do_not_scale_image_data=True))
        except OSError as error:
            raise BadVolume(f"it is no whole FITS file ({error}). Unpack any other compressed format first.") from error
        for number, hdu in enumerate(hdus):
            header = hdu.header.copy()
            if hdu.is_image and header["NAXIS"] >= 3:
                found = _values(hdu, header)
                _place(found, header)
                found.field, found.units = header.get("BTYPE", ""), header.get("BUNIT", "")
                found.time = float(time) if isinstance(time := header.get("TIME"), int | float) else None
                name = header.get("EXTNAME", str(number))
                cubes[str(number) if name in cubes else name] = found
    return cubes
