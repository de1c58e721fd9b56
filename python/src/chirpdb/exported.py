"""What the header of an exported .npy file says of who may read it."""

import json
import mmap
from typing import Any

from numpy.typing import NDArray

from .private import Embargo

# An export is of the format's version 1.0, in which the header's length follows in two bytes.
MAGIC = b"\x93NUMPY\x01\x00"
COMMENT = b" # chirpdb "


def embargoes_of_mapped(array: NDArray[Any]) -> set[Embargo]:
    """Return an export's embargoes, given any view of what `np.load` mapped from it. The mapping has its header."""
    mapped: Any = array
    while getattr(mapped, "base", None) is not None:
        mapped = mapped.base
    if not isinstance(mapped, mmap.mmap) or mapped[: len(MAGIC)] != MAGIC:
        return set()
    start = len(MAGIC) + 2
    header = mapped[start : start + int.from_bytes(mapped[len(MAGIC) : start], "little")]
    described = json.loads(header.partition(COMMENT)[2] or "{}")
    projects = described["project"].split(",") if "project" in described else ()
    return {Embargo.of(described | {"project": project}) for project in projects}
