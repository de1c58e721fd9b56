"""What can be put right in a recording's description."""

from collections.abc import Mapping
from typing import Any, TypedDict

from . import units


class Amendment(TypedDict, total=False):
    """Each is as for `Client.ingest`. What is not given stays as it is."""

    freq_mhz: float | units.Quantity
    bw_mhz: float | units.Quantity
    sample_rate_hz: float | units.Quantity
    start: units.Instant
    header: Mapping[str, str | None]
    """The keys to set, or with None to remove."""


def amend_request(signal: str, changes: Amendment) -> dict[str, Any]:
    given = units.given(changes)
    if unknown := given.keys() - Amendment.__optional_keys__:
        raise TypeError(f"amend has no option {min(unknown)!r}: use {sorted(Amendment.__optional_keys__)}")
    if "start" in given:
        given["start"] = units.utc_text(given["start"])
    if "header" in given:
        given["header"] = units.header_texts(given["header"])
    return given | {"signal": signal}
