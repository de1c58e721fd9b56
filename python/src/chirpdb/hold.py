"""Keeps a version readable through a drop, an expiry and the failure of any node.

An open call to one node holds a version, and outlasts that node by about 20 s. So a hold that lasts has calls to two
nodes, and renews one after the other well within that time, or at once if the last has ended.
"""

import selectors
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from threading import Event
from typing import NamedTuple

from . import errors, threads
from .cluster import READING, Cluster, with_query

# The seconds between two renewals, and the least between two tries at one.
RENEWAL, RETRY = 5.0, 0.25


@contextmanager
def holding(cluster: Cluster, ref: str) -> Iterator[None]:
    """Hold a version, for reads that say `held`."""
    hold = _Hold(cluster, ref)
    threads.start(hold.keep_renewing)
    try:
        yield
    finally:
        hold.release()


class _Call(NamedTuple):
    node: int
    stream: socket.socket


class _Hold:
    def __init__(self, cluster: Cluster, ref: str) -> None:
        self._cluster, self._ref, self._released = cluster, ref, Event()
        self._calls = [self._take(None, held=None)]  # the older first

    def _take(self, node: int | None, held: str | None) -> _Call:
        cluster, path = self._cluster, with_query("/v1/hold", {"name": self._ref, "held": held})
        return cluster.retry(READING, node, lambda at: _Call(cluster.node_at(at), cluster.connections.hold(at, path)))

    def release(self) -> None:
        """End the calls, which also wakes the thread that closes them."""
        self._released.set()
        for call in self._calls:
            with suppress(OSError):
                socket.socket.shutdown(call.stream, socket.SHUT_RDWR)  # which leaves the state of TLS to that thread

    def keep_renewing(self) -> None:
        """Outlast any failure, since a reader that has lost its version hears of that from its next read."""
        while not self._released.is_set():
            with selectors.DefaultSelector() as selector:
                selector.register(self._calls[-1].stream, selectors.EVENT_READ)  # no byte ever comes, only the end
                selector.select(RENEWAL)
            if not self._released.is_set():
                with suppress(errors.Error):
                    self._renew()
            self._released.wait(RETRY)
        for call in self._calls:
            call.stream.close()

    def _renew(self) -> None:
        """Replace the older call. On the same node that costs the catalog no write."""
        older, newer = self._calls[0], self._calls[-1]
        node = older.node
        if node == newer.node:
            node = min(self._cluster.nodes, key=lambda other: (other <= newer.node, other))
        self._calls = [newer, self._take(node, held="true")]
        if older is not newer:
            older.stream.close()
