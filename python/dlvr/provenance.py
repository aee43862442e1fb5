"""Keeps the manifests of a figure's panels in the file that it is saved to."""

from __future__ import annotations

import base64
import functools
import json
import os
import re
import warnings
import zlib
from pathlib import Path
from typing import Any

from .drafts import replacing
from .errors import DlvrError
from .frame import Frame, Json
from .gateways import as_plain

# The entry of each format's metadata that Matplotlib writes uncompressed.
_METADATA_KEYS = {"png": "Comment", "pdf": "Keywords", "svg": "Description"}
_PAGES_KEY = "DlvrManifests"
_MARK = "dlvr-manifests:"


def packed(manifests: list[Json]) -> str:
    """As text that load_manifests finds anywhere in a file. The stop keeps the file's next bytes from joining it."""
    return _MARK + base64.b64encode(zlib.compress(json.dumps(manifests, default=as_plain).encode())).decode() + "."


def attach(image: Any, manifest: Json) -> None:
    """From now on, savefig stores the manifest for as long as this Matplotlib image is in its figure."""
    image.dlvr_manifest = manifest
    figure = image.figure.figure  # The first may be a subfigure.
    figure.savefig = functools.partial(_save_with_manifests, figure)


def _save_with_manifests(figure: Any, fname: Any, **options: Any) -> None:
    from matplotlib import rcParams

    suffix = Path(fname).suffix[1:] if isinstance(fname, str | os.PathLike) else ""
    kind = (options.get("format") or suffix or rcParams["savefig.format"]).lower()
    manifests = [image.dlvr_manifest for image in figure.findobj(lambda artist: hasattr(artist, "dlvr_manifest"))]
    if manifests and hasattr(fname, "infodict"):
        # PdfPages has one set of metadata for all its pages, and its user may set the usual entries at any time.
        fname.infodict()[_PAGES_KEY] = fname.infodict().get(_PAGES_KEY, "") + packed(manifests)
    elif manifests and (key := _METADATA_KEYS.get(kind)):
        metadata = options.get("metadata") or {}
        options["metadata"] = metadata | {key: f"{metadata.get(key) or ''} {packed(manifests)}".lstrip()}
    elif manifests:
        warnings.warn(f"a .{kind} file cannot keep the figure's manifests, as .png, .pdf and .svg do", stacklevel=2)
    has_pictures_beside = kind == "pgf" or (kind in ("svg", "svgz") and not rcParams["svg.image_inline"])
    if suffix and not has_pictures_beside:  # A name with no suffix is given one.
        with replacing(fname) as draft:
            type(figure).savefig(figure, draft, **options)
    else:
        type(figure).savefig(figure, fname, **options)


def load_manifests(path: str | os.PathLike[str]) -> list[Json]:
    """Those of a saved figure's panels, or of a saved frame. Client.render draws a frame's manifest again."""
    saved = Path(path).read_bytes()
    # A PDF's entry is in UTF-16 if the user's own part of it is not ASCII, and may be broken into lines.
    found = re.findall(_MARK.encode() + rb"([\w+/=]+)", saved.replace(b"\\\n", b"").replace(b"\0", b""))
    if not found:
        return [Frame(saved).manifest]
    try:
        return [manifest for page in found for manifest in json.loads(zlib.decompress(base64.b64decode(page)))]
    except (zlib.error, ValueError) as error:
        raise DlvrError("the figure's manifests are damaged") from error
