"""Takes astropy's times, quantities and positions wherever plain ones are wanted, without importing astropy."""

import sys
from collections.abc import Iterator, Mapping
from datetime import UTC, datetime, timedelta
from typing import Any, Protocol

import numpy as np

from . import errors

# The unit in which each option is sent.
UNITS = (
    dict.fromkeys(["freq_mhz", "bw_mhz", "band", "reference", "zap_band"], "MHz")
    | dict.fromkeys(["from_", "duration", "period", "subint", "checkpoint", "keep", "zap_time", "max_width"], "s")
    | dict.fromkeys(["dm", "axis_dm", "coherent_step"], "pc / cm3")
    | {"sample_rate_hz": "Hz", "radius": "deg", "rm": "rad / m2", "feed_phase": "deg", "feed_delay": "ns"}
)


class Quantity(Protocol):
    """An astropy Quantity or TimeDelta."""

    def to_value(self, unit: Any, /) -> Any: ...


class Time(Protocol):
    """An astropy Time."""

    @property
    def utc(self) -> Any: ...


Instant = str | datetime | np.datetime64 | Time


def _is(value: object, module: str, name: str) -> bool:
    """Whoever has an instance of the class has imported its module."""
    return isinstance(value, getattr(sys.modules.get(module), name, ()))


def plain(option: str, value: Any) -> Any:
    """Return an option's value with numbers in place of quantities, and text in place of astropy's times."""
    if isinstance(value, Iterator) or isinstance(value, np.ndarray) and value.dtype == object:
        return plain(option, value.tolist() if isinstance(value, np.ndarray) else list(value))
    if isinstance(value, list | tuple):
        items = [plain(option, item) for item in value]
        return items if isinstance(value, list) else tuple(items)
    if _is(value, "astropy.time", "Time"):
        return utc_text(value) if value.isscalar else [utc_text(item) for item in value]
    if np.ma.is_masked(value):
        raise errors.Invalid(f"{option} has masked values: leave them out, or say what they are")
    if isinstance(value, timedelta) or isinstance(value, np.generic | np.ndarray) and value.dtype.kind == "m":
        return _seconds(option, value)
    if isinstance(value, bool | np.bool_) and option in UNITS:
        raise errors.Invalid(f"{option} is {value}: give a number, in {UNITS[option]}")
    if isinstance(value, np.floating):  # in whose own precision sums would otherwise be made
        return float(value)
    if _is(value, "astropy.table", "Column") and value.unit is not None:
        value = value.quantity
    if not _is(value, "astropy.units", "Quantity") and not _is(value, "astropy.time", "TimeDelta"):
        return value
    try:
        return np.asarray(value.to_value(UNITS.get(option, ""))).tolist()
    except ValueError as cause:
        raise errors.Invalid(f"{option} is {value}: give it in {UNITS.get(option, 'no unit')}") from cause


def reusable(value: Any) -> Any:
    """Return an option's value in a form that can be read more than once."""
    if isinstance(value, Iterator | list | tuple):
        items = [reusable(item) for item in value]
        return tuple(items) if isinstance(value, tuple) else items
    return value


def _seconds(option: str, span: Any) -> Any:
    if UNITS.get(option) != "s":
        raise errors.Invalid(f"{option} is {span}: give it in {UNITS.get(option, 'no unit')}")
    if option == "period":
        raise errors.Invalid(f"period is {span}, whose type is too coarse to fold with: give seconds, or a Quantity")
    if isinstance(span, timedelta):
        return span / timedelta(seconds=1)
    if np.datetime_data(span.dtype)[0] in ("Y", "M", "generic") or np.isnat(span).any():
        raise errors.Invalid(f"{option} is {span}, which has no fixed length: give it in days or a shorter unit")
    return (span / np.timedelta64(1, "s")).tolist()


def given(options: Mapping[str, Any]) -> dict[str, Any]:
    """Return the plain values of the options that are not None."""
    return {option: plain(option, value) for option, value in options.items() if value is not None}


def utc_text(time: Any) -> str:
    """Return a time in ISO 8601. A datetime with no zone is UTC already."""
    if isinstance(time, datetime):
        return (time.astimezone(UTC).replace(tzinfo=None) if time.tzinfo else time).isoformat()
    if isinstance(time, np.datetime64):
        return str(time + np.timedelta64(0, "s"))  # which spells out the seconds of a coarser unit
    if _is(time, "astropy.time", "Time"):
        utc = time.utc.replicate()
        utc.format = "isot"
        utc.precision, utc.out_subfmt = 9, "date_hms"  # the most that astropy prints
        return str(utc.isot)
    return str(time)


def position_text(position: Any) -> str:
    """Return RA,DEC from that text, a pair in degrees or of angles, or a SkyCoord."""
    if _is(position, "astropy.coordinates", "SkyCoord"):
        position = position.icrs.ra, position.icrs.dec
    return position if isinstance(position, str) else ",".join(map(str, plain("radius", position)))


def header_texts(changes: Mapping[str, Any]) -> dict[str, str]:
    """Return some changes to a header as nodes take them. None, like empty text, removes its key."""
    return {key: "" if value is None else str(value) for key, value in changes.items()}
