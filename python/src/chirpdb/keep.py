"""Keeping in a user's directory what has been learnt from the cluster."""

import os
from contextlib import suppress
from pathlib import Path
from tempfile import NamedTemporaryFile


def keep(path: Path, text: str) -> None:
    """Replace a file as a whole, unless its directory is read-only."""
    with suppress(OSError):
        with NamedTemporaryFile("w", dir=path.parent, delete=False) as file:
            file.write(text)
        os.replace(file.name, path)
