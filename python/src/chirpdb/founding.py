"""Remembering which catalog has answered. Nodes that are set up afresh can found another, which lacks every signal."""

import re
from contextlib import suppress
from pathlib import Path

from .keep import keep

HEADER = "Chirpdb-Origin"


class Founding:
    """The origin that a user's requests name, so that the nodes of any other catalog refuse them."""

    def __init__(self, file: Path) -> None:
        self._file, self.known = file, ""
        with suppress(OSError, ValueError):  # or else it is learnt again
            if _last_restore(kept := file.read_text().strip()) >= 0:
                self.known = kept

    def note(self, origin: str) -> None:
        """Keep the origin that a reply names, if it is the first, or that of a later restore."""
        if _last_restore(origin) > _last_restore(self.known):
            self.known = origin
            keep(self._file, origin)


def _last_restore(origin: str) -> int:
    """Return -1 if the text is not an origin."""
    parts = re.fullmatch("[0-9]+-([0-9]+)", origin)
    return int(parts[1]) if parts else -1
