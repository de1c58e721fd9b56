"""Which signal an array that is to be stored came from, and so how private it must be."""

import warnings
from typing import NamedTuple

import numpy as np

from . import errors, lazy
from .ingest import IngestOptions
from .private import Embargo, embargoes_read, strictest
from .signal import Fetch, Signal, fetch_behind


class Origin(NamedTuple):
    signal: Signal | None = None
    whole: bool = False
    stretch: bool = False
    """Whether it is a stretch of time with every channel, and so has the signal's band and rate."""
    fetch: Fetch | None = None
    """The fetch of which the array is a view. The program may have written to it since."""


def origin_of(data: object) -> Origin:
    """Know a Signal, a view of an array that was fetched from one, and any slice of `to_dask` or `to_xarray`."""
    data = lazy.unwrapped(data)
    if isinstance(data, Signal):
        return Origin(data, whole=True, stretch=True)
    if isinstance(data, np.ndarray):
        fetch = fetch_behind(data)
        return Origin(fetch.signal, fetch.is_all(data), fetch.is_stretch(data), fetch) if fetch else Origin()
    match lazy.selection_of(data):
        case [Signal(_path="/v1/samples") as signal], whole:
            return Origin(signal, whole, stretch=(*np.shape(data), 1)[1] == signal.shape[1])  # type: ignore[call-overload]
    return Origin()


def access_for(name: str, origin: Origin, like: Signal | None, appended_to: Signal | None) -> IngestOptions:
    """Return the project and date for an array that was given no project.

    Call it once the array is computed, since that may read private samples.
    """
    modelled = like._embargoes_now() if like is not None else set()
    known = modelled | (origin.signal._embargoes_now() if origin.signal is not None else set())
    needed, why = strictest(known), ""
    with_all_read = strictest(known | embargoes_read())
    if with_all_read != needed and not modelled and not _is_unchanged(origin):
        if appended_to is not None and _covers(appended_to, with_all_read):
            return {}
        needed, why = with_all_read, "this program has read private samples, and the array may be made from them"
    if not needed:
        return {}
    projects = " and ".join(embargo.project for embargo in needed)
    if len(needed) > 1:
        raise errors.Invalid(
            f"{why or 'its samples are private'}, so {name} would be private to {projects}: "
            'give the one project to keep it, or project="none" to make it public'
        )
    if why:
        warnings.warn(
            f'{why}, so {name} must be private to {projects}: give a project, or project="none" to make it public',
            stacklevel=3,
        )
    return {"project": needed[0].project, "public_from": needed[0].public_from}


def _is_unchanged(origin: Origin) -> bool:
    return origin.fetch.is_unchanged() if origin.fetch else origin.signal is not None


def _covers(signal: Signal, embargoes: list[Embargo]) -> bool:
    """Report whether a signal is at least as private as some embargoes ask."""
    own = signal._embargoes_known()
    return strictest([*own, *embargoes]) == strictest(own)
