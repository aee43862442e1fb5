"""The client of dlvr: the best picture of a huge remote volume that a time limit allows."""

from .client import Client
from .errors import (
    BadSetup,
    BadVolume,
    DlvrError,
    FromMemoryWarning,
    Late,
    MissingBlocksWarning,
    NotFullDetail,
    OtherDataWarning,
    Refused,
    Unreachable,
)
from .figures import figure
from .frame import Frame
from .leaves import from_leaves
from .movies import keyframed, orbit, save_movie, time_sweep
from .projections import Projection
from .provenance import load_manifests
from .readers import open_volume
from .readers.assembled import from_spherical, join_parts
from .readers.yt_grid import from_yt
from .reduced import Histogram, Profile, Statistics
from .slices import Slice
from .stream import Stream
from .tree import Tree
from .volume import Volume
from .voxels import Voxels

__all__ = [
    "BadSetup",
    "BadVolume",
    "Client",
    "DlvrError",
    "Frame",
    "FromMemoryWarning",
    "Histogram",
    "Late",
    "MissingBlocksWarning",
    "NotFullDetail",
    "OtherDataWarning",
    "Profile",
    "Projection",
    "Refused",
    "Slice",
    "Statistics",
    "Stream",
    "Tree",
    "Unreachable",
    "Volume",
    "Voxels",
    "figure",
    "from_leaves",
    "from_spherical",
    "from_yt",
    "join_parts",
    "keyframed",
    "load_manifests",
    "open_volume",
    "orbit",
    "save_movie",
    "time_sweep",
]
