"""One version of a stored signal, which slices like a numpy array."""

import operator
import weakref
from types import EllipsisType
from typing import Any, NamedTuple, SupportsIndex

import numpy as np
from numpy.typing import DTypeLike, NDArray

from . import errors, lazy, search
from .cluster import Cluster
from .read import Read

Index = SupportsIndex | slice | EllipsisType | None

AXES = ("time", "channel", "polarisation")
DEDISPERSED_KEYS = {
    "dm": "DEDISPERSED_DM",
    "reference_mhz": "DEDISPERSED_REFERENCE",
    "constant": "DEDISPERSED_CONSTANT",
}

# Further from any signal than a sweep can reach.
FAR = 1 << 52

# By the id of the array that owns fetched samples.
_fetched: dict[int, "Fetch"] = {}


class Signal:
    """An array of (time, channel, pol) that stays in the cluster. Indexing fetches only what it selects.

    It reads the version that it was opened at, whatever is added to the signal later.
    """

    ndim = 3

    def __init__(self, cluster: Cluster, info: dict[str, Any], path: str = "/v1/samples") -> None:
        self._cluster, self._path = cluster, path
        self.info = info
        """Everything that the node said of the version. A listing leaves out its gaps and its placement."""
        # Of one from `list`: the catalog's revision then, and whether it was in the trash.
        self._listed: tuple[int, bool] | None = None
        self.name: str = info["name"]
        self.version: int = info["version"]
        self.kind: str = info["kind"]
        self.shape: tuple[int, int, int] = (info["samples"], info["nchan"], info["npol"])
        self.dtype: np.dtype[Any] = np.dtype(np.complex64 if info["coding"]["complex"] else np.float32)
        self.freq_mhz: float = info["freq_mhz"]
        self.bw_mhz: float = info["bw_mhz"]
        """Negative for lower sideband."""
        self.sample_rate_hz: float = info["sample_rate_hz"]
        self.start: str = info["start"]
        """The UTC time of sample 0 in ISO 8601, to the picosecond, which a datetime would round."""
        self.header: dict[str, str] = info.get("header", {}) | {
            key: str(info["dedispersed"][field]) for field, key in DEDISPERSED_KEYS.items() if "dedispersed" in info
        }
        """Descriptive keys. Those of a dedispersion are among them, so that an ingest with this header keeps it."""
        self.owner: str = info["owner"]
        self.project: str | None = info.get("project")
        """None if it is public. A result has that of the embargo which lasts longest, of those in info["embargoes"]."""
        self.public_from: str | None = info.get("public_from")
        self.open: bool = info["open"]
        """Whether this is an unfinished ingest, of which the unbroken prefix can be read."""
        self.sealed: bool = info.get("seal", {}).get("proven", False)
        """Whether it was in proven stripes when it was opened."""

    @property
    def ref(self) -> str:
        """NAME@VERSION."""
        return f"{self.name}@{self.version}"

    @property
    def survives(self) -> int:
        """How many more nodes may now be lost, whichever they are, or -1 if some rows are out of reach."""
        return int(self._cluster.call("GET", "/v1/signal", name=self.ref, survives=True)["survives"])

    @property
    def frequencies_mhz(self) -> NDArray[np.float64]:
        """The centre of each channel."""
        nchan = self.shape[1]
        if self.kind == "series":  # each has the whole band
            return np.full(nchan, self.freq_mhz, np.float64)
        return self.freq_mhz + (np.arange(nchan, dtype=np.float64) + 0.5 - nchan / 2) * self.bw_mhz / nchan

    @property
    def weights(self) -> "Signal":
        """Each sample's weight, indexed as the samples are: its valid share, or a profile bin's valid spectra."""
        return Signal(self._cluster, self.info | {"coding": {"bits": 32, "complex": False}}, "/v1/weights")

    def gaps(self) -> list[dict[str, Any]]:
        """Return the gaps in order of time: samples `from` up to `to`, of `streams` streams from `stream` on.

        No sample is in two. A swept gap may lie beyond the signal's ends, and still lower its weights.
        """
        return self._gaps(apart=True)

    def _gaps(self, *, apart: bool = False) -> list[dict[str, Any]]:
        """Return the gaps, by default as they are stored. Those may overlap, and the weights follow from them."""
        gaps: list[dict[str, Any]] = []
        everywhere: dict[str, Any] = {"from": -FAR, "to": FAR}
        while True:
            page = self._cluster.call(
                "GET", "/v1/gaps", name=self.ref, skip=len(gaps), apart=apart, alternate=not apart, **everywhere
            )
            gaps += page["gaps"]
            if "next" not in page:
                break
        if not self.info.get("open"):
            return gaps
        return [gap | {"to": min(gap["to"], len(self))} for gap in gaps if gap["from"] < len(self)]  # it may have grown

    def _whole_info(self) -> dict[str, Any]:
        """Return `info` with what a listing leaves out."""
        return self.info if "segments" in self.info else self._cluster.call("GET", "/v1/signal", name=self.ref)

    @property
    def subint_seconds(self) -> NDArray[np.float64]:
        """The true length of each sub-integration of a profile."""
        if self.kind != "profile":
            raise ValueError(f"{self.ref} is a {self.kind}, and only a profile has sub-integrations")
        if self.info.get("withheld"):
            raise errors.Denied(f"{self.ref} is private, and so are its sub-integrations")
        ends = np.arange(0, len(self) + 1, self.info["bins"]) / self.sample_rate_hz
        folded = self.info.get("folded_seconds", np.inf)
        if folded <= ends[-1] + 0.05 * self.info["bins"] / self.sample_rate_hz:  # the last may be so much longer
            ends[-1] = folded
        return np.diff(np.minimum(ends, folded))

    def pulses(self) -> Any:
        """Return a search's table as a pandas DataFrame, with a row for each pulse in order of time."""
        return search.pulses_of(self)

    @property
    def dms(self) -> NDArray[np.float64]:
        """The DMs that a search tried. Its series have a channel for each."""
        return search.dms_of(self)

    def to_dask(self, chunks: Any = None) -> Any:
        """Return a dask array, which fetches a chunk only when it is computed. By default a chunk has all streams."""
        return lazy.to_dask(self, chunks)

    def to_xarray(self, chunks: Any = None) -> Any:
        """Return `to_dask` as an xarray DataArray, with times in seconds and sky frequencies as coordinates."""
        return lazy.to_xarray(self, chunks)

    def __dask_tokenize__(self) -> object:
        return self.ref, self.info["created"], self.info["checksum"], self._path

    def __repr__(self) -> str:
        return f"<Signal {self.ref}: {self.kind} {self.shape} {self.dtype}{', open' if self.open else ''}>"

    def __len__(self) -> int:
        return self.shape[0]

    def __array__(self, dtype: DTypeLike | None = None, copy: bool | None = None) -> NDArray[Any]:
        samples = self[...]
        if dtype is None or dtype == samples.dtype:
            return np.asarray(samples)
        return self._remember(samples.astype(dtype), *map(range, self.shape))

    def __getitem__(self, key: Index | tuple[Index, ...]) -> Any:
        chosen, rest = _select(key if isinstance(key, tuple) else (key,), self.shape)
        return self._remember(self._read(*chosen), *chosen)[rest]

    def _read(self, times: range, channels: range, pols: range) -> NDArray[Any]:
        shape = len(channels), len(pols), len(times)
        if 0 in shape:
            return np.empty(shape, self.dtype).transpose(2, 0, 1)
        streams = np.add.outer(np.array(channels) * self.shape[2], pols).ravel()
        return Read(self._cluster, self.info, streams, times, self._path).run().reshape(shape).transpose(2, 0, 1)

    def _remember(self, samples: NDArray[Any], *chosen: range) -> NDArray[Any]:
        """Note that a new array, and so any view of it, is from this signal."""
        if self._path == "/v1/samples":
            owner = _owner_of(samples)
            whole = _layout(samples) if samples.shape == self.shape else None
            _fetched[id(owner)] = Fetch(self, chosen, weakref.ref(owner), samples.strides, whole)
            weakref.finalize(owner, _fetched.pop, id(owner), None)
        return samples


class Fetch(NamedTuple):
    """Some samples that were fetched, for as long as the program has any view of them."""

    signal: Signal
    chosen: tuple[range, ...]
    owner: "weakref.ref[NDArray[Any]]"
    strides: tuple[int, ...]
    layout_if_whole: object

    def is_all(self, view: NDArray[Any]) -> bool:
        return _layout(view) == self.layout_if_whole

    def is_stretch(self, view: NDArray[Any]) -> bool:
        """Report whether a view has successive samples of all the signal's channels, in their order."""
        times, channels, _ = self.chosen
        if view.ndim == 0 or times.step != 1 or not len(channels) == self.signal.shape[1] == (*view.shape, 1)[1]:
            return False
        axes = zip(view.shape[:2], view.strides, self.strides, strict=False)
        return all(size == 1 or stride == fetched for size, stride, fetched in axes)

    def is_unchanged(self) -> bool:
        """Report whether the samples are still the signal's, by fetching them again."""
        owner, (times, channels, pols) = self.owner(), self.chosen
        assert owner is not None
        fetched = owner.reshape(len(channels), len(pols), len(times)).transpose(2, 0, 1)
        return np.array_equal(fetched, self.signal._read(times, channels, pols))

    def places(self, view: NDArray[Any]) -> tuple[NDArray[Any], NDArray[Any]]:
        """Return the signal's sample and channel at each time and channel of a view. Each stream is one row."""
        owner, (times, channels, pols) = self.owner(), self.chosen
        assert owner is not None
        view = view[(...,) + (None,) * (2 - view.ndim)]
        along, across = (np.arange(view.shape[axis]) * view.strides[axis] for axis in (0, 1))
        elements = (view.ctypes.data - owner.ctypes.data + np.add.outer(along, across)) // owner.itemsize
        row, column = np.divmod(elements, len(times))
        return times.start + times.step * column, channels.start + channels.step * (row // len(pols))


def fetch_behind(view: NDArray[Any]) -> Fetch | None:
    return _fetched.get(id(_owner_of(view)))


def _owner_of(array: NDArray[Any]) -> NDArray[Any]:
    while isinstance(array.base, np.ndarray):
        array = array.base
    return array


def _layout(array: NDArray[Any]) -> object:
    """Say which bytes an array is, and in what order. Last axes of length 1 make no difference."""
    axes = [
        (axis, size, stride)
        for axis, (size, stride) in enumerate(zip(array.shape, array.strides, strict=True))
        if size > 1
    ]
    return array.ctypes.data, array.dtype, axes


def _select(key: tuple[Index, ...], shape: tuple[int, ...]) -> tuple[list[range], tuple[Any, ...]]:
    """Split an index into a rising range for each axis, and the index that then gives what numpy would."""
    given = sum(index is not None and index is not ... for index in key)
    if given > len(shape) or sum(index is ... for index in key) > 1:
        raise IndexError("a signal takes at most three indices (time, channel, pol) and one ellipsis")
    chosen: list[range] = []
    rest: list[Any] = []
    for index in key:
        axis = len(chosen)
        if index is None:
            rest.append(None)
        elif index is ...:
            chosen += map(range, shape[axis : axis + len(shape) - given])
            rest.append(...)
        elif isinstance(index, slice):
            places = range(shape[axis])[index]
            direction = -1 if places.step < 0 else 1
            chosen.append(places[::direction] if len(places) > 1 else range(places.start, places.start + len(places)))
            rest.append(slice(None, None, direction))
        else:
            place = _place(index, AXES[axis], shape[axis])
            chosen.append(range(place, place + 1))
            rest.append(0)
    return chosen + [range(size) for size in shape[len(chosen) :]], tuple(rest)


def _place(index: SupportsIndex, axis: str, size: int) -> int:
    # To numpy a boolean is a mask, not the number 0 or 1.
    if isinstance(index, bool | np.bool_) or not isinstance(index, SupportsIndex) or np.ndim(index):  # type: ignore[arg-type]
        raise IndexError("a signal takes integers, slices, ... and None: apply lists and masks to a slice of it")
    place = operator.index(index)
    if not -size <= place < size:
        raise IndexError(f"index {place} is out of bounds for the {axis} axis, of size {size}")
    return place % size
