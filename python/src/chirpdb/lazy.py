"""A signal as a dask array or an xarray DataArray. Both packages are optional, so they are imported when used."""

import math
import sys
from typing import TYPE_CHECKING, Any

import numpy as np

if TYPE_CHECKING:
    from .signal import Signal

# Large enough that a request's cost does not count, and small enough for a chunk on each of many threads.
CHUNK_BYTES = 64 << 20
# dask's steps that leave an array as it is, and those that leave its values so.
KEEPING = {"original-array", "array", "rechunk-split", "rechunk-merge"}
SELECTING = {"getitem", "blocks", "vindex-merge", "shuffle", "reshape", "transpose"}


def to_dask(signal: "Signal", chunks: Any) -> Any:
    import dask.array

    if chunks is None:  # all streams, and whole sub-integrations
        bins = signal.info.get("bins", 1)
        row = math.prod(signal.shape[1:]) * signal.dtype.itemsize
        chunks = (max(1, CHUNK_BYTES // (row * bins)) * bins, -1, -1)
    # With these, dask fetches nothing to learn the type, and applies lists and masks itself.
    return dask.array.from_array(signal, chunks, meta=np.empty((0, 0, 0), signal.dtype), fancy=False)


def to_xarray(signal: "Signal", chunks: Any) -> Any:
    import dask.array
    import xarray

    data = to_dask(signal, chunks)
    attrs = signal.header | {"ref": signal.ref, "start": signal.start, "sample_rate_hz": signal.sample_rate_hz}
    coords: dict[str, Any] = {"freq_mhz": ("channel", signal.frequencies_mhz)}
    if signal.kind == "profile":
        bins = signal.info["bins"]
        data, dims = data.reshape(-1, bins, *signal.shape[1:]), ["subint", "phase"]
        coords |= {
            "phase": np.arange(bins) / bins,
            "time": ("subint", np.arange(len(data)) * bins / signal.sample_rate_hz),
        }
    elif signal.kind == "spectrum":
        dims = ["bin"]
    else:  # a lazy coordinate, since there may be billions of samples
        dims = ["sample"]
        coords["time"] = ("sample", dask.array.arange(len(signal), chunks=data.chunks[:1]) / signal.sample_rate_hz)
    return xarray.DataArray(data, coords, [*dims, "channel", "pol"], signal.name, attrs)


def unwrapped(data: Any) -> Any:
    """Return the array in a DataArray, and anything else as it is."""
    labelled: Any = getattr(sys.modules.get("xarray"), "DataArray", ())
    return data.data if isinstance(data, labelled) else data


def dedispersion_in(data: Any) -> dict[str, str] | None:
    """Return the keys with which a DataArray's attrs state a DM or RM removed. They outlast its `load`.

    There are none if it came from a signal that had nothing removed. None means that nothing is known.
    """
    attrs = data.attrs if unwrapped(data) is not data else {}
    texts = {str(key): str(value) for key, value in attrs.items()}
    stated = {key: text for key, text in texts.items() if key.startswith("DEDISPERSED_") or key.endswith("_REMOVED")}
    return stated if stated or "ref" in attrs else None


def compute_from(array: Any, stand_in: object) -> Any:
    """Compute a selection as if it were of something else than what it reads."""
    import dask.array

    graph = dict(array.dask) | {name: stand_in for name in array.dask.layers if name.startswith("original-")}
    return dask.array.Array(graph, array.name, array.chunks, array.dtype).compute(scheduler="synchronous")


def selection_of(array: Any) -> tuple[list[Any], bool]:
    """Return what a dask array reads, if it only selects from that, and whether it takes all just as it is."""
    layers = getattr(getattr(array, "dask", None), "layers", {})
    # A layer is named after its step, and a hash.
    steps = {name.rpartition("-")[0] for name in layers}
    if not steps <= KEEPING | SELECTING:
        return [], False
    held = (node for name, layer in layers.items() if name.startswith("original-") for node in layer.values())
    return [getattr(node, "value", node) for node in held], steps <= KEEPING
