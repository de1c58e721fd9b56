"""The embargoes of the private samples that this program has read.

Nothing in an array says what it was computed from, so `Client.ingest` takes any array to be bound by all of them.

A program is a process and its `multiprocessing` workers, which hand arrays to each other. They share a temporary
directory, with an empty file for each embargo. It is named after the key that workers inherit.
"""

import atexit
import hashlib
import multiprocessing
import os
import shutil
import tempfile
from collections.abc import Iterable
from contextlib import suppress
from datetime import datetime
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


# Those that this process knows of, even if the directory is cleared away.
_read: set[Embargo] = set()
_importer = os.getpid()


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


@atexit.register
def _forget() -> None:
    if os.getpid() == _importer and multiprocessing.parent_process() is None:
        _read.clear()
        with suppress(OSError):
            shutil.rmtree(_directory())


def strictest(embargoes: Iterable[Embargo]) -> list[Embargo]:
    """Return each project's embargo that lasts longest."""

    def end(embargo: Embargo) -> float:
        return (
            float("inf") if embargo.public_from == "never" else datetime.fromisoformat(embargo.public_from).timestamp()
        )

    return sorted({embargo.project: embargo for embargo in sorted(embargoes, key=end)}.values())
