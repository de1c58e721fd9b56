"""Which signal an array that is to be stored came from, and so how it is described."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from . import errors, lazy
from .cluster import Cluster
from .signal import Fetch, Signal, fetch_behind


class Origin(NamedTuple):
    signal: Signal | None = None
    whole: bool = False
    stretch: bool = False
    """Whether it is a stretch of time with every channel, and so has the signal's band and rate."""
    fetch: Fetch | None = None
    """The fetch of which the array is a view. The program may have written to it since."""


def origin_of(data: object) -> Origin:
    """Know a Signal, a view of an array fetched from one, and any lazy slice of one."""
    data = lazy.unwrapped(data)
    if isinstance(data, Signal):
        return Origin(data, whole=True, stretch=True)
    if isinstance(data, np.ndarray):
        if fetch := fetch_behind(data):
            return Origin(fetch.signal, fetch.is_all(data), fetch.is_stretch(data), fetch)
        return Origin()
    match lazy.selection_of(data):
        case [Signal(_path="/v1/samples") as signal], whole:
            return Origin(signal, whole, stretch=whole or _is_lazy_stretch(data, signal))
    return Origin()


def privacy_of(signals: list[Signal], cluster: Cluster) -> dict[str, Any]:
    """Return what an ingest tells a cluster of the signals that its samples came from. It can judge only its own."""
    request = {"unknown_origin": True, "like": [signal.ref for signal in signals if signal._cluster.id == cluster.id]}
    if any(_may_be_private(signal) for signal in signals if signal._cluster.id != cluster.id):
        request["private_origin"] = True
    return request


def _may_be_private(signal: Signal) -> bool:
    try:
        return "project" in signal._cluster.call("GET", "/v1/signal", name=signal.ref)
    except errors.Error:
        return True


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


def places_in_origin(data: Any, origin: Origin) -> tuple[NDArray[Any], NDArray[Any]]:
    """Return the sample and the channel of its signal that each time and channel of an array came from."""
    signal, data = origin.signal, lazy.unwrapped(data)
    assert signal is not None
    if origin.fetch:
        return origin.fetch.places(data)
    first_pol = data[(slice(None), slice(None), 0, 0)[: data.ndim]]
    places = lazy.compute_from(first_pol, _Places(signal._cluster, signal.info))
    return np.divmod(places.reshape(len(places), -1).astype(np.int64), signal.shape[1])


def removals(stated: dict[str, str], appended_to: Signal | None) -> dict[str, str]:
    """Return a header's keys that say what jobs have removed besides a DM. For an append, one that it lacks is 0."""
    keys = {*stated, *(() if appended_to is None else appended_to.header)}
    return {key: stated.get(key, "0") for key in sorted(keys) if key.endswith("_REMOVED")}
