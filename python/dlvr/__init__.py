"""The client of dlvr: the best picture of a huge remote volume that a time limit allows."""

from .client import Client
from .errors import BadVolume, DlvrError, Late, MissingBlocksWarning, NotFullDetail, Refused, Unreachable
from .figures import figure
from .frame import Frame
from .movies import orbit, save_movie, time_sweep
from .readers import open_volume
from .readers.yt_grid import from_yt
from .stream import Stream
from .volume import Volume

__all__ = [
    "BadVolume",
    "Client",
    "DlvrError",
    "Frame",
    "Late",
    "MissingBlocksWarning",
    "NotFullDetail",
    "Refused",
    "Stream",
    "Unreachable",
    "Volume",
    "figure",
    "from_yt",
    "open_volume",
    "orbit",
    "save_movie",
    "time_sweep",
]
