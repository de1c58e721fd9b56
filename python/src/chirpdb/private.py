"""The embargoes of the private samples that this program has read.

Nothing in an array says what it was computed from, so `Client.ingest` takes any array to be bound by all of them.

A program is a process and its `multiprocessing` workers, which hand arrays to each other. They share a temporary
directory, with an empty file for each embargo. It is named after the key that workers inherit.
"""

import hashlib
import math
import multiprocessing.util
import os
import shutil
import tempfile
from collections.abc import Iterable
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import parse_qsl, urlencode

from . import errors


class Embargo(NamedTuple):
    project: str
    public_from: str

    @classmethod
    def of(cls, described: dict[str, Any]) -> "Embargo":
        return cls(described["project"], described.get("public_from", "never"))

    @property
    def end(self) -> float:
        if self.public_from == "never":
            return math.inf
        end = datetime.fromisoformat(self.public_from)
        return end.replace(tzinfo=end.tzinfo or UTC).timestamp()


# Those that this process knows of, even if the directory is cleared away.
_read: set[Embargo] = set()


def _directory() -> Path:
    program = hashlib.sha256(multiprocessing.current_process().authkey).hexdigest()[:32]
    return Path(tempfile.gettempdir(), f"chirpdb-{program}")


def note_read(embargoes: set[Embargo]) -> None:
    """Record that the program is about to get samples under some embargoes."""
    for embargo in embargoes:
        try:
            _directory().mkdir(0o700, exist_ok=True)
            (_directory() / urlencode(embargo._asdict())).touch()
        except OSError as cause:
            raise errors.Unavailable(
                f"private samples can't be read without a note of that in a temporary directory ({cause}): "
                "set TMPDIR to one that can be written"
            ) from cause
        _read.add(embargo)


def embargoes_read() -> set[Embargo]:
    with suppress(FileNotFoundError):
        _read.update([Embargo(**dict(parse_qsl(name))) for name in os.listdir(_directory())])
    return set(_read)


def _remove_directory() -> None:
    if multiprocessing.parent_process() is None:
        with suppress(OSError):
            embargoes_read()  # for any exit handler that is still to run
            shutil.rmtree(_directory())


# With a negative priority it runs once the workers have been joined, which an `atexit` handler may not.
multiprocessing.util.Finalize(None, _remove_directory, exitpriority=-1)


def in_force(embargoes: Iterable[Embargo], now: float) -> set[Embargo]:
    return {embargo for embargo in embargoes if embargo.end > now}


def strictest(embargoes: Iterable[Embargo]) -> list[Embargo]:
    """Return each project's embargo that lasts longest."""
    by_end = sorted(embargoes, key=lambda embargo: embargo.end)
    return sorted({embargo.project: embargo for embargo in by_end}.values())
