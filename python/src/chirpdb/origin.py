"""Which signal an array that is to be stored came from, and so how private it must be."""

import time
import warnings
from collections.abc import Set
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from . import errors, lazy
from .cluster import Cluster
from .exported import embargoes_of_mapped
from .ingest import IngestOptions
from .private import Embargo, embargoes_read, in_force, strictest
from .signal import Fetch, Signal, fetch_behind


class Origin(NamedTuple):
    signal: Signal | None = None
    whole: bool = False
    stretch: bool = False
    """Whether it is a stretch of time with every channel, and so has the signal's band and rate."""
    fetch: Fetch | None = None
    """The fetch of which the array is a view. The program may have written to it since."""
    exported: Set[Embargo] = frozenset()
    """The embargoes of the exported file from which the array is mapped."""


def origin_of(data: object) -> Origin:
    """Know a Signal, a view of an array fetched from one or mapped from its export, and any lazy slice of one."""
    data = lazy.unwrapped(data)
    if isinstance(data, Signal):
        return Origin(data, whole=True, stretch=True)
    if isinstance(data, np.ndarray):
        if fetch := fetch_behind(data):
            return Origin(fetch.signal, fetch.is_all(data), fetch.is_stretch(data), fetch)
        return Origin(exported=embargoes_of_mapped(data))
    match lazy.selection_of(data):
        case [Signal(_path="/v1/samples") as signal], whole:
            return Origin(signal, whole, stretch=whole or _is_lazy_stretch(data, signal))
    return Origin()


class _Places(Signal):
    """Stands in for a signal, and gives each sample's place in order of time and channel."""

    def _read(self, times: range, channels: range, pols: range) -> NDArray[Any]:
        sample, channel = (np.arange(axis.start, axis.stop, axis.step) for axis in (times, channels))
        return np.add.outer(sample * self.shape[1], channel)[..., None].repeat(len(pols), axis=2)


def _is_lazy_stretch(array: Any, signal: Signal) -> bool:
    """Report whether a dask selection begins with successive samples of all a signal's channels, in their order."""
    if array.ndim == 0 or array.size == 0 or (*array.shape, 1)[1] != signal.shape[1]:
        return False
    corner = array[(slice(2), slice(None), 0, 0)[: array.ndim]]
    places = lazy.compute_from(corner, _Places(signal._cluster, signal.info))
    return bool(np.all(np.diff(places.ravel()) == 1))


def wrong_phase(data: Any, origin: Origin, place: int) -> errors.Invalid | None:
    """Return the refusal of a part of a profile whose bins would get other phases, if stored from some sample on."""
    signal, data = origin.signal, lazy.unwrapped(data)
    if signal is None or signal.kind != "profile" or origin.whole:
        return None
    if origin.fetch:
        first = origin.fetch.first_sample(data)
    else:
        corner = data[(slice(1),) * data.ndim]
        first = lazy.compute_from(corner, _Places(signal._cluster, signal.info)).item() // signal.shape[1]
    bins = signal.info.get("bins", 1)
    if first % bins == place % bins:
        return None
    return errors.Invalid(
        f"this part of {signal.ref} begins at bin {first % bins} of {bins}, so its bins would get the wrong "
        f"phases: take a part that begins at bin {place % bins}"
    )


def access_for(
    cluster: Cluster, name: str, origin: Origin, like: Signal | None, appended_to: Signal | None
) -> IngestOptions:
    """Return the project and date for an array that was given no project.

    Call it once the array is computed, since that may read private samples.
    """
    modelled = like._embargoes_now() if like is not None else set()
    inherited = origin.signal._embargoes_now() if origin.signal is not None else set(origin.exported)
    modelled, inherited, read = _still_in_force(cluster, modelled, inherited, embargoes_read())
    needed, why = strictest(modelled | inherited), ""
    with_all_read = strictest(modelled | inherited | read)
    if with_all_read != needed and not modelled and not _is_unchanged(origin):
        needed, why = with_all_read, "this program has read private samples, and the array may be made from them"
    if not needed or (appended_to is not None and _covers(appended_to, needed)):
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


def _still_in_force(cluster: Cluster, *groups: set[Embargo]) -> list[set[Embargo]]:
    """Leave out the embargoes whose dates have come."""
    if any(embargo.end <= time.time() for group in groups for embargo in group):
        cluster.call("GET", "/v1/withdrawn")  # for the node's time
    now = cluster.connections.time_reached()
    return [in_force(group, now) for group in groups]


def _is_unchanged(origin: Origin) -> bool:
    return origin.fetch.is_unchanged() if origin.fetch else origin.signal is not None


def _covers(signal: Signal, embargoes: list[Embargo]) -> bool:
    """Report whether a signal is at least as private as some embargoes ask."""
    own = signal._embargoes_known()
    return strictest([*own, *embargoes]) == strictest(own)
