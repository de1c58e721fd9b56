"""The conditions by which signals are found."""

from collections.abc import Mapping
from datetime import date
from typing import Any, Literal, TypedDict

from . import errors
from .units import Instant, Quantity, given, position_text, utc_text


class Where(TypedDict, total=False):
    """The conditions of `chirpdb list`, under the same names. A signal must meet them all."""

    source: str
    """A pattern: * stands for any text and ? for one character, and case does not matter."""
    observer: str
    header: Mapping[str, object]
    """A pattern for each of some keys."""
    project: str
    owner: str
    kind: Literal["recording", "voltage", "spectrum", "filterbank", "profile"]
    label: str
    near: Any
    """A position: "19:39:38.6,+21:34:59", a pair in degrees, or a SkyCoord."""
    radius: float | Quantity
    """Degrees, and 0.1 by default."""
    since: Instant | date
    until: Instant | date


def where_query(where: Where) -> dict[str, Any]:
    if unknown := where.keys() - Where.__optional_keys__:
        raise TypeError(f"list has no condition {min(unknown)!r}: use {sorted(Where.__optional_keys__)}")
    query = given({key: value for key, value in where.items() if key != "near"})
    if empty := [key for key, value in query.items() if isinstance(value, str) and not value]:
        raise errors.Invalid(f"{empty[0]} is empty: give a value, or leave the condition out")
    if where.get("near") is not None:
        query["near"] = position_text(where["near"])
    if "header" in query:
        query["header"] = [f"{key}={pattern}" for key, pattern in query["header"].items()]
    return query | {key: utc_text(query[key]) for key in query.keys() & {"since", "until"}}
