"""Fetches a selection of samples in parallel parts.

Nodes send samples stream by stream. The result is laid out in the same way, so most parts go from the socket straight
to their place.
"""

import math
import mmap
import random
from collections.abc import Iterator
from http.client import HTTPMessage
from threading import Semaphore
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from .cluster import READING, Cluster, with_query
from .connection import Check
from .hold import holding
from .pace import Pace
from .parallel import in_parallel

# Nodes prepare several parts at once, but few are received at once: each TLS record takes the interpreter's lock
# again, and more threads only fight over it.
PARALLEL, RECEIVING = 10, 2
# Below the first size another request costs more than it saves. The second bounds the memory of a part.
LEAST_PART, MOST_PART = 2 << 20, 16 << 20
# Unwanted bytes between two wanted samples, or streams, are fetched and thrown away if there are at most this many.
SAMPLE_GAP, STREAM_GAP = 1 << 10, 256 << 10


class Part(NamedTuple):
    """One request: `times` of the streams that span some rows of the result."""

    rows: slice
    times: range
    # If the signal is stored in stripes, the places within each stride of `times` that this part takes.
    stripe: range | None = None


class Read:
    """Some streams of one version at some times, both in rising order."""

    def __init__(
        self, cluster: Cluster, info: dict[str, Any], streams: NDArray[np.intp], times: range, path: str
    ) -> None:
        self._path = path
        coding = info["coding"]
        self._cluster, self._ref = cluster, f"{info['name']}@{info['version']}"
        self._streams, self._times = streams, times
        self._held = False
        self._receiving, self._pace = Semaphore(RECEIVING), Pace(cluster.answering)
        self._stride: int = info.get("stride", 0)
        self._sent = np.dtype(np.int8 if coding["bits"] == 8 and not coding.get("levels") else "<f4")
        self._values = 2 if coding["complex"] else 1
        self._sample_bytes = self._sent.itemsize * self._values
        self._out = np.empty((len(streams), len(times)), np.complex64 if coding["complex"] else np.float32)
        dense = (times.step - 1) * self._sample_bytes <= SAMPLE_GAP
        self._fetched = range(times.start, times[-1] + 1) if dense else times

    def run(self) -> NDArray[Any]:
        """Return an array of (stream, time)."""
        size = len(self._streams) * len(self._fetched) * self._sample_bytes
        if size <= MOST_PART:
            return self._fetch_all(size)
        # The hold keeps the version from a drop until the last part has come.
        with holding(self._cluster, self._ref):
            self._held = True
            return self._fetch_all(size)

    def _fetch_all(self, size: int) -> NDArray[Any]:
        parts = self._parts(max(LEAST_PART, min(size // PARALLEL, MOST_PART)) // self._sample_bytes)
        if size <= LEAST_PART and self._streams[-1] - self._streams[0] < len(self._streams):
            self._fetch(None, next(parts))
        else:
            nodes = self._cluster.nodes
            turns = enumerate(parts, random.randrange(len(nodes)))
            in_parallel(lambda turn: self._fetch(nodes[turn[0] % len(nodes)], turn[1]), turns, PARALLEL)
        return self._out

    def _parts(self, most: int) -> Iterator[Part]:
        """Cut the read into parts of about `most` samples."""
        times, stride = self._fetched, self._stride
        for rows in self._neighbours(most // len(times)):
            if len(times) > most and times.step == 1 and 0 < stride <= len(times):
                # Cut by time, every part would take a sliver from every stored row.
                run = max(1, most * stride // len(times))
                yield from (Part(rows, times, range(stride)[at : at + run]) for at in range(0, stride, run))
            else:
                yield from (Part(rows, times[at : at + most]) for at in range(0, len(times), most))

    def _neighbours(self, span: int) -> Iterator[slice]:
        """Group the rows whose streams are worth one request, which covers at most `span` streams, or one."""
        streams = self._streams.tolist()
        reach = 1 + STREAM_GAP // (len(self._fetched) * self._sample_bytes)
        first = 0
        for row in range(1, len(streams) + 1):
            if row == len(streams) or streams[row] - streams[row - 1] > reach or streams[row] - streams[first] >= span:
                yield slice(first, row)
                first = row

    def _fetch(self, node: int | None, part: Part) -> None:
        streams, times, out = self._streams[part.rows], part.times, self._out[part.rows]
        first, span = int(streams[0]), int(streams[-1] - streams[0]) + 1
        query = {"name": self._ref, "stream": first, "streams": span, "from": times.start, "to": times[-1] + 1}
        query["held"] = self._held
        count = len(times)
        if part.stripe:
            query |= {"stride": self._stride, "offset": times.start + part.stripe.start, "run": len(part.stripe)}
            periods, tail = divmod(count, self._stride)
            count = periods * len(part.stripe) + len(range(tail)[part.stripe.start : part.stripe.stop])
        elif times.step > 1:
            query |= {"stride": times.step, "offset": times.start, "run": 1}

        thinning = self._times.step // times.step
        at, skip = divmod(times.start - self._times.start, self._times.step)
        if skip:
            at, skip = at + 1, thinning - skip
        direct = not part.stripe and thinning == 1 and span == len(streams) and self._sent != np.int8
        samples = out[:, at : at + count] if direct else np.empty((span, count * self._values), self._sent)
        path, into = with_query(self._path, query), samples.data.cast("B")
        # Take the page faults now, in parallel, and not during a turn at receiving.
        np.asarray(into)[:: mmap.PAGESIZE] = 0

        def fetch(address: str, check: Check = None) -> HTTPMessage:
            return self._cluster.connections.fetch(address, path, into, self._receiving, check)

        if node is None:  # a lone part, which has no others to be compared with
            self._cluster.retry(READING, None, fetch)
        else:
            self._cluster.paced(self._pace, READING, node, len(into), fetch)
        if direct:
            return
        if span > len(streams):
            samples = samples[streams - first]
        if not part.stripe and thinning == 1:
            out[:, at : at + count].view(np.float32)[...] = samples
            return
        samples = samples.astype(np.float32, copy=False).view(out.dtype)
        if part.stripe:
            _place_stripe(out[0], samples[0], self._stride, part.stripe, thinning)
        else:
            kept = samples[:, skip::thinning]
            out[:, at : at + kept.shape[1]] = kept


def _place_stripe(row: NDArray[Any], samples: NDArray[Any], stride: int, stripe: range, thinning: int) -> None:
    """Put the runs of one stripe in a row that holds every `thinning`-th sample."""
    periods = len(samples) // len(stripe)
    whole, tail = np.split(samples, [periods * len(stripe)])
    runs = whole.reshape(periods, len(stripe))
    # Runs that are `cycle` apart keep the same columns, so each such set is one strided copy.
    cycle = thinning // math.gcd(stride, thinning)
    strides = (cycle * stride // thinning * row.itemsize, row.itemsize)
    for first, alike in [*((i, runs[i::cycle]) for i in range(min(cycle, periods))), (periods, tail[None])]:
        start = first * stride + stripe.start
        kept = alike[:, -start % thinning :: thinning]
        if kept.size:
            np.ndarray(kept.shape, row.dtype, row, -(-start // thinning) * row.itemsize, strides)[...] = kept
