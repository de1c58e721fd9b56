"""The Python client of ChirpDB.

>>> db = chirpdb.connect()
>>> clean = db.dedisperse("B1937+21", dm=71.02).result
>>> clean[:1_000_000, 0, 0]
"""

__version__ = "0.5.0"

from .client import Client, connect
from .errors import (
    Cancelled,
    Conflict,
    Corrupt,
    Denied,
    Error,
    Exists,
    Internal,
    Invalid,
    NotFound,
    Overloaded,
    Unavailable,
)
from .job import Job
from .many import Jobs
from .signal import Signal

__all__ = [
    "Cancelled",
    "Client",
    "Conflict",
    "Corrupt",
    "Denied",
    "Error",
    "Exists",
    "Internal",
    "Invalid",
    "Job",
    "Jobs",
    "NotFound",
    "Overloaded",
    "Signal",
    "Unavailable",
    "connect",
]
