"""One palette for all the frames of a GIF, so that a colour looks the same in each."""

from __future__ import annotations

from collections.abc import Iterator, Sequence

import numpy as np
import numpy.typing as npt
from PIL import Image

_ENTRIES = 256
_BACKGROUNDS = 2  # The picture's, and that of its labels.


def with_one_palette(pictures: Sequence[Image.Image]) -> Iterator[Image.Image]:
    """Without dithering, whose pattern would change from frame to frame."""
    is_used = np.zeros(1 << 24, bool)
    for picture in pictures:
        is_used[_codes_of(picture)] = True
    used = np.flatnonzero(is_used)
    codes, counts = np.unique(_codes_of(pictures[0]), return_counts=True)
    commonest = np.searchsorted(used, codes[np.argsort(-counts)[:_BACKGROUNDS]])

    # After those, each entry is the colour that the entries before it show worst.
    channels = np.array([used & 255, used >> 8 & 255, used >> 16], np.int32)
    palette, errors, entry_of = [], np.full(len(used), np.iinfo(np.int32).max, np.int32), np.zeros(1 << 24, np.uint8)
    for entry in range(min(_ENTRIES, len(used))):
        colour = channels[:, commonest[entry] if entry < len(commonest) else errors.argmax()]
        palette += colour.tolist()
        distances = np.square(channels - colour[:, None]).sum(axis=0, dtype=np.int32)
        entry_of[used[distances < errors]] = entry
        errors = np.minimum(errors, distances)

    for picture in pictures:
        (indexed := Image.fromarray(entry_of[_codes_of(picture)])).putpalette(palette)
        yield indexed


def _codes_of(picture: Image.Image) -> npt.NDArray[np.uint32]:
    """Each pixel as one number, with red in its lowest byte."""
    return np.asarray(picture.convert("RGBA")).view("<u4")[..., 0] & np.uint32(0xFFFFFF)
