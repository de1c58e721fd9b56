"""Sends a numpy array in parallel batches, holding only those in flight."""

import hashlib
import itertools
import json
import math
import re
from collections.abc import Iterator, Mapping, Sequence
from datetime import date
from typing import Any, Literal, TypedDict

import numpy as np
from numpy.typing import ArrayLike, NDArray

from . import errors, units
from .cluster import LASTING, Cluster, json_line
from .pace import Pace
from .parallel import in_parallel
from .progress import Report
from .signal import FAR, Signal

# A batch spends most of its time waiting for two disks, so several are in flight, within a bound on their memory.
PARALLEL, MEMORY = 12, 256 << 20
# The array is hashed in chunks of this size, and transposed in tiles that fit a core's cache.
CHUNK_BYTES, TILE_BYTES = 8 << 20, 512 << 10
# A node takes no more gaps with one batch.
BATCH_GAPS = 1 << 14


class IngestOptions(TypedDict, total=False):
    """What an array does not say of itself. An append takes the band, rate, kind and DM from the signal."""

    freq_mhz: float | units.Quantity
    """The centre of the whole band. Dedispersion needs it, and `bw_mhz`."""
    bw_mhz: float | units.Quantity
    """The whole band, negative for lower sideband."""
    sample_rate_hz: float | units.Quantity
    """By default what the bandwidth implies, or else 1."""
    start: units.Instant
    """The UTC time of sample 0. A datetime without a time zone is taken as UTC."""
    kind: Literal["voltage", "spectrum", "filterbank"]
    header: Mapping[str, str | None]
    """Descriptive keys under their DADA names: SOURCE, TELESCOPE, RA, DEC."""
    distributed_by: Literal["block", "stream", "scan"]
    on_segments: Sequence[int]
    mirrors: Literal["scattered", "paired"]
    project: str
    """Only the owner, this project's members and administrators may read the samples. "none" makes them public."""
    public_from: units.Instant | date
    """When everyone may read a project's samples, in UTC."""
    owner: str
    """Only an administrator may name another user."""


class Source:
    """An array seen as (time, channel, pol), with a last axis of 2 if it holds complex pairs."""

    def __init__(self, data: ArrayLike) -> None:
        array = _unmasked(data)
        kind, size = array.dtype.kind, array.dtype.itemsize
        if kind not in "biufc":
            raise errors.Invalid(f"an array of {array.dtype} is not samples: give numbers")
        pairs = array.ndim == 4 and array.shape[3] == 2 and kind != "c"
        if not (pairs or 1 <= array.ndim <= 3) or array.size == 0:
            raise errors.Invalid(
                f"an array of shape {array.shape} is not a signal: give some samples as (time), (time, channel), "
                "(time, channel, pol) or (time, channel, pol, 2) for real and imaginary parts"
            )
        self._array = array[(...,) + (None,) * (3 - array.ndim)]
        self._stored = np.dtype("<c8" if kind == "c" else f"<i{size}" if kind == "i" and size <= 2 else "<f4")
        self.samples, self.nchan, self.npol = self._array.shape[:3]
        self.coding = {"bits": min(32, 8 * self._stored.itemsize), "complex": pairs or kind == "c"}
        self.step_bytes: int = self._array[0].size * self._stored.itemsize
        self.gaps: list[dict[str, Any]] = []
        self.weights: NDArray[Any] | None = None
        """Those of a filterbank or profile, by time and channel."""
        self.first_bin = 0

    def gaps_in(self, start: int, stop: int) -> list[dict[str, Any]]:
        """Return the gaps that go with some samples. Those at an end take any that lie beyond it."""
        low, high = start or -FAR, stop if stop < self.samples else FAR
        clipped = (gap | {"from": max(gap["from"], low), "to": min(gap["to"], high)} for gap in self.gaps)
        return [gap for gap in clipped if gap["from"] < gap["to"]]

    def lacks(self, start: int, stop: int, stream: int) -> bool:  # noqa: ARG002
        """Say whether some samples lie in a gap of the array's own that is not inherited."""
        return False

    def most_batch_samples(self) -> int:
        """Return the longest batches that have room for their gaps, which must be too many for one."""
        ends = np.clip([(gap["from"], gap["to"] - 1) for gap in self.gaps], 0, self.samples - 1)
        firsts, lasts = np.sort(ends, axis=0).T
        # A batch is too full if over BATCH_GAPS more gaps have begun by its end than had ended before it.
        size = 1
        while (firsts[BATCH_GAPS:] // (2 * size) > lasts[:-BATCH_GAPS] // (2 * size)).all():
            size *= 2
        return size

    def _convert(self, start: int, stop: int) -> NDArray[Any]:
        try:
            with np.errstate(over="raise"):
                return np.ascontiguousarray(self._array[start:stop], self._stored)
        except FloatingPointError as cause:
            raise errors.Invalid("the array has values too large for float32: scale it down") from cause

    def fingerprint(self, description: object) -> str:
        """Check and hash every sample, so that only the very same array can resume an ingest."""
        step = max(1, CHUNK_BYTES // self.step_bytes)
        digests = dict.fromkeys(range(0, self.samples, step), b"")
        peaks: list[Any] = []

        def digest(start: int) -> None:
            values = self._convert(start, start + step)
            if self._stored.kind != "i" and not np.isfinite(values.view("<f4")).all():
                raise errors.Invalid("the array has a NaN or an infinity: replace them, as with np.nan_to_num(data)")
            _check_exact(self._array[start : start + step], values)
            if self._array.dtype.kind in "fc" and self._array.dtype.itemsize > self._stored.itemsize:
                peaks.append(_peak(self._array[start : start + step], values))
            digests[start] = hashlib.sha256(values.data).digest()

        in_parallel(digest, list(digests), PARALLEL)
        if 0 < max(peaks, default=0) < np.finfo(np.float32).smallest_normal:
            raise errors.Invalid("all the array's values are too small for float32: scale it up")
        described = json.dumps(description, sort_keys=True, default=str).encode()
        return hashlib.sha256(described + b"".join(digests.values())).hexdigest()

    def rows(self, start: int, stop: int) -> memoryview:
        """Return the samples of each stream in turn."""
        streams = self.nchan * self.npol
        if streams == 1:
            return self._convert(start, stop).reshape(-1).view(np.uint8).data
        sample = np.dtype(f"u{self.step_bytes // streams}")
        rows = np.empty((streams, stop - start), sample)
        tile = max(16, TILE_BYTES // self.step_bytes)
        for at in range(start, stop, tile):
            values = self._convert(at, min(at + tile, stop))
            rows[:, at - start :][:, :tile] = values.reshape(len(values), -1).view(sample).T
        return rows.data.cast("B")


def _unmasked(data: Any) -> NDArray[Any]:
    """Return an array's values, or refuse it if any is masked. A lazy array, or a sequence of rows, hides its mask."""
    if hasattr(data, "compute"):
        data = data.compute()
    elif isinstance(data, Sequence) and data and hasattr(data[0], "shape") and data[0].shape:
        data = [_unmasked(row) for row in data]
    if np.ma.is_masked(data):
        raise errors.Invalid("the array has masked values: say what they are, as with data.filled(0)")
    return np.asarray(data)


def _peak(given: NDArray[Any], stored: NDArray[Any]) -> Any:
    """Return about the largest magnitude. The wider numbers are read only if float32 has made them all 0."""
    parts = stored.view("<f4")
    return max(parts.max(), -parts.min()) or np.abs(given).max()


def _check_exact(given: NDArray[Any], stored: NDArray[Any]) -> None:
    """Refuse integers that were rounded on their way to float32."""
    if given.dtype.kind not in "iu" or given.dtype.itemsize <= 2:
        return
    with np.errstate(invalid="ignore"):
        # The largest integers round up, out of their own type, and what they are cast back to is undefined.
        rounded = (stored.astype(given.dtype) != given) | (stored >= np.float32(np.iinfo(given.dtype).max))
    if rounded.any():
        raise errors.Invalid(
            f"the array has integers that float32 cannot hold, such as {given[rounded][0]}: "
            "if they may be rounded, give data.astype(np.float32)"
        )


def description(info: dict[str, Any], whole: bool) -> dict[str, Any]:
    """Return what samples take from a signal: all but their shape, or only what an append shares with it."""
    shared = ["kind", "freq_mhz", "bw_mhz", "sample_rate_hz", "dedispersed", "bins"]
    described = {key: info[key] for key in shared + ["start", "header"] * whole if key in info}
    if not whole and "OS_FACTOR" in info.get("header", ()):  # which says where in the band frequency 0 lies
        described["header"] = {"OS_FACTOR": info["header"]["OS_FACTOR"]}
    return described


def description_of_append(signal: dict[str, Any], origin: dict[str, Any], whole: bool) -> dict[str, Any]:
    """Describe a stretch of `origin` that is to follow `signal`, so that a node refuses it if the two disagree.

    A slice is stored with defaults for all but what jobs have removed.
    So what either has only by default, or lacks, is not compared.
    """
    ours, theirs = _stated(signal), _stated(origin)
    described = description(signal, whole=False) | {key: theirs[key] for key in ours.keys() & theirs.keys()}
    keys = {*signal.get("header", ()), "OS_FACTOR"}
    if whole:  # which never loses what its numbers mean, or when they were recorded
        described["kind"] = origin["kind"]
        keys.add("STATE")
        if _is_dated(signal) and _is_dated(origin):
            described["start"] = origin["start"]
    header = {key: value for key, value in origin.get("header", {}).items() if key in keys}
    if "bw_mhz" not in theirs:
        header = described.get("header", {}) | header
    return described | {"dedispersed": origin.get("dedispersed"), "header": header}


def _has_start(info: dict[str, Any]) -> bool:
    """A signal with no start reports the epoch, which a copy of its description takes along."""
    return not re.fullmatch(r"|1970-01-01T00:00:00(\.0*)?Z", info.get("start", ""))


def _is_dated(info: dict[str, Any]) -> bool:
    """The results of a signal with no start begin near the epoch, by as much as their jobs left out."""
    return str(info.get("start", "")) >= "1971"


def share_a_clock(signal: dict[str, Any], addition: dict[str, Any]) -> bool:
    """Return whether both are dated, or neither is. A part of an undated signal may start years after the epoch."""
    if _is_dated(signal):
        return _is_dated(addition)
    years = signal["samples"] / signal["sample_rate_hz"] / (365 * 86400)
    return str(addition.get("start", "")) < f"{min(1972 + int(years), 9999)}"


def _stated(info: dict[str, Any]) -> dict[str, Any]:
    """Return those of a signal's kind, band, rate and bins that are not an array's defaults.

    Whoever gave it a band has also accepted the kind and rate that go with one.
    """
    defaults = {"kind": "voltage", "freq_mhz": 0, "bw_mhz": 0, "sample_rate_hz": 1, "bins": 0}
    if info["bw_mhz"]:
        defaults |= {"kind": None, "sample_rate_hz": None}
    return {key: info[key] for key, default in defaults.items() if info.get(key, default) != default}


def _default_rate(bw_mhz: float, nchan: int, is_complex: bool) -> float:
    return abs(bw_mhz) * 1e6 / nchan * (1 if is_complex else 2) or 1


def rate_follows_band(model: dict[str, Any], source: Source) -> bool:
    """Say whether a model's rate is only what its bandwidth implies, and the source's follows from one likewise."""
    shape = model["nchan"], model["coding"]["complex"]
    implied = math.isclose(model["sample_rate_hz"], _default_rate(model["bw_mhz"], *shape))
    return implied and shape == (source.nchan, source.coding["complex"])


def request_for(name: str, source: Source, described: dict[str, Any], options: IngestOptions) -> dict[str, Any]:
    """Return the request that stores a source. Equal samples are the same source unless their starts differ."""
    request = _request(name, source, described, options)
    if len(source.gaps) > BATCH_GAPS:
        request["most_batch_samples"] = source.most_batch_samples()
    identity = [request["meta"].get(key) for key in ("coding", "nchan", "npol", "start")]
    if source.weights is not None:
        request["weights"] = True
        identity.append(Source(source.weights).fingerprint(None))
    return request | {"source": source.fingerprint(identity + source.gaps), "first_bin": source.first_bin}


def ingest(cluster: Cluster, request: dict[str, Any], source: Source, report: Report) -> dict[str, Any]:
    """Store a source, and return the description of the new version."""
    name = request["name"]
    begun: dict[str, Any] = {}
    while not begun.get("version"):
        begun = cluster.call("POST", "/v1/ingest", request | {"last": begun.get("last", 0)})
    if begun["closed"]:
        restored = any(stretch.get("resend") for stretch in begun.get("stored", ()))
        if request["append"] and not _has_start(request["meta"]) and not restored:
            raise _repeated(request, begun["end"])
        return _restore_any(cluster, request, source, begun)
    version = {"name": name, "version": begun["version"]}
    _send_lost(cluster, source, version, begun)
    try:
        _send_missing(cluster, source, version, begun, report)
    except BaseException as error:
        error.add_note(f"{name} is left open with the batches saved so far: ingest it again, close it or drop it")
        raise
    info: dict[str, Any] = cluster.call("POST", "/v1/ingest/close", version | {"samples": source.samples}, LASTING)
    return info


def _repeated(request: dict[str, Any], end: str) -> errors.Error:
    """Return the refusal of an append with no start, whose samples are those of the last one."""
    meta, said = request["meta"], f"{request['name']} already ends with these very samples, so nothing is added"
    if meta["kind"] == "profile" and meta["samples"] % meta["bins"]:  # its end would be refused as their start
        return errors.Invalid(
            f"{said}: this part begins at bin {request['first_bin']} of {meta['bins']}, "
            "so it can't follow itself, or its bins would get the wrong phases"
        )
    return errors.Exists(f"{said}: if they are new ones and no repeat, give start={end!r}")


def _restore_any(cluster: Cluster, request: dict[str, Any], source: Source, begun: dict[str, Any]) -> dict[str, Any]:
    """Try each scan that has lost rows and is like the source. With no start time there may be several."""
    while True:
        try:
            return _restore(cluster, source, begun)
        except errors.Exists as differs:
            try:
                begun = cluster.call("POST", "/v1/ingest", request | {"restore_from": begun.get("base", 0) + 1})
            except errors.Exists:
                raise differs from None


def _restore(cluster: Cluster, source: Source, begun: dict[str, Any]) -> dict[str, Any]:
    """Send what a closed version has lost of a source, and describe it if it has all of that source."""
    _send_lost(cluster, source, {"name": begun["name"], "version": begun["version"]}, begun)
    stored = Signal(cluster, cluster.call("GET", "/v1/signal", name=f"{begun['name']}@{begun['version']}"))
    if (end := begun["stored"][-1]["to"]) < source.samples:
        said = stored.ref if begun.get("intact") else f"the lost rows of {stored.ref} are stored again, but it"
        raise errors.Exists(
            f"{said} was closed after {end} samples of this array, which has more: "
            "to store them all, choose another name"
        )
    _check_no_holes(stored, begun.get("base", 0), source)
    return stored.info


def _check_no_holes(stored: Signal, base: int, source: Source) -> None:
    """Refuse a signal that has a source's fingerprint, but was closed without some of its batches."""
    for gap in stored._gaps() if stored.info.get("has_gaps") else ():
        start, stop = max(gap["from"] - base, 0), min(gap["to"] - base, source.samples)
        if not gap.get("inherited") and start < stop and not source.lacks(start, stop, gap["stream"]):
            raise errors.Exists(
                f"{stored.ref} was closed with a gap in place of samples {gap['from']} to {gap['to']}: "
                "drop it and ingest the array again, or choose another name"
            )


def _request(name: str, source: Source, described: dict[str, Any], options: IngestOptions) -> dict[str, Any]:
    given = units.given(options)
    if unknown := given.keys() - IngestOptions.__optional_keys__:
        raise TypeError(f"ingest has no option {min(unknown)!r}: use {sorted(IngestOptions.__optional_keys__)}")
    keys = ("distributed_by", "on_segments", "mirrors", "project", "public_from", "owner")
    request = {key: given.pop(key) for key in keys if key in given}
    if request.get("project") == "":
        raise errors.Invalid('the project is empty: name one, or give "none" to make the samples public')
    if "public_from" in request:
        request["public_from"] = units.utc_text(request["public_from"])
    if "on_segments" in request:
        request["on_segments"] = list(request["on_segments"])
    meta: dict[str, Any] = {"kind": "voltage"} | described
    if "header" in given:
        changes = units.header_texts(given["header"])
        changed = {key.upper() for key in changes}
        kept = {key: value for key, value in meta.get("header", {}).items() if key.upper() not in changed}
        # The node takes a dedispersion's keys out of the header, and undoes those with no value.
        given["header"] = kept | {k: v for k, v in changes.items() if v or k.upper().startswith("DEDISPERSED_")}
    meta |= given | {"coding": source.coding, "samples": source.samples, "nchan": source.nchan, "npol": source.npol}
    is_power = meta["kind"] in ("filterbank", "profile") or "FROM_DETECTED" in meta.get("header", {})
    if source.npol > 2 and not (source.npol == 4 and is_power):
        raise errors.Invalid(f"the array's third axis has {source.npol} polarisations: give it as (time, channel, pol)")
    request["derived"] = {"format": "array", "rate_given": "sample_rate_hz" in meta}
    meta.setdefault("sample_rate_hz", _default_rate(meta.get("bw_mhz", 0), source.nchan, meta["coding"]["complex"]))
    if "start" in meta:
        meta["start"] = units.utc_text(meta["start"])
    return request | {"name": name, "meta": meta}


def _put(cluster: Cluster, node: int, batch: dict[str, Any], source: Source, start: int, stop: int, pace: Pace) -> None:
    batch = batch | {"samples": stop - start, "gaps": source.gaps_in(start, stop)}
    rows = [source.rows(start, stop)]
    if source.weights is not None:
        batch["weights"] = True
        rows.append(Source(source.weights).rows(start, stop))
    cluster.deliver(pace, node, "/v1/ingest/batch", [json_line(batch), *rows])


def _send_lost(cluster: Cluster, source: Source, version: dict[str, Any], begun: dict[str, Any]) -> None:
    """Send again what the cluster asks for. The fingerprint covers every sample, so the rest needs no comparing."""
    pace = Pace(cluster.answering)

    def send(stretch: dict[str, Any]) -> None:
        again = {"base": begun.get("base", 0), "from": stretch["from"]}
        _put(cluster, begun["route"][0], version | {"again": again}, source, stretch["from"], stretch["to"], pace)

    in_parallel(send, (stretch for stretch in begun.get("stored", ()) if stretch.get("resend")), 2)


def _in_turn(route: list[int], batches: int) -> Iterator[int]:
    """Number the batches, taking from several nodes' runs in turn so that no one node sets the pace."""
    runs = (list(run) for _, run in itertools.groupby(range(batches), lambda index: route[index % len(route)]))
    while some := list(itertools.islice(runs, PARALLEL)):
        yield from (index for turn in itertools.zip_longest(*some) for index in turn if index is not None)


def _send_missing(
    cluster: Cluster, source: Source, version: dict[str, Any], begun: dict[str, Any], report: Report
) -> None:
    size, route = begun["batch_samples"], begun["route"]
    saved = {stretch["from"] // size for stretch in begun.get("stored", ())}  # any that were lost have been sent again
    batches, pace = -(-source.samples // size), Pace(cluster.answering)

    def send(index: int) -> None:
        start, stop = index * size, min((index + 1) * size, source.samples)
        _put(cluster, route[index % len(route)], version | {"index": index}, source, start, stop, pace)

    def done(index: int) -> None:
        saved.add(index)
        report(len(saved), batches)

    report(len(saved), batches)
    width = max(2, min(PARALLEL, MEMORY // (size * source.step_bytes)))
    in_parallel(send, (index for index in _in_turn(route, batches) if index not in saved), width, done)
