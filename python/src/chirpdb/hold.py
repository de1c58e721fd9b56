"""Keeps a version readable through a drop, an expiry and the failure of any node.

A hold is an open call to one node, which outlasts that node by about 20 s. So it moves on to the next node well within
that time, and at once if its call ends. The old call stays open until the new one has been answered.
"""

import selectors
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from threading import Event, Thread

from . import errors
from .cluster import READING, Cluster, with_query

# The seconds between two moves, and the least between two tries at one.
MOVES, RETRY = 5.0, 0.25


@contextmanager
def holding(cluster: Cluster, ref: str) -> Iterator[None]:
    """Hold a version, for reads that say `held`."""
    hold = _Hold(cluster, ref)
    Thread(target=hold.keep_moving, daemon=True).start()
    try:
        yield
    finally:
        hold.release()


class _Hold:
    def __init__(self, cluster: Cluster, ref: str) -> None:
        self._cluster, self._ref, self._released = cluster, ref, Event()
        self._address, self._call = self._take(None, held=None)

    def _take(self, node: int | None, held: str | None) -> tuple[str, socket.socket]:
        path = with_query("/v1/hold", {"name": self._ref, "held": held})
        return self._cluster.retry(READING, node, lambda at: (at, self._cluster.connections.hold(at, path)))

    def release(self) -> None:
        """End the call, which also wakes the thread that closes it."""
        self._released.set()
        with suppress(OSError):
            socket.socket.shutdown(self._call, socket.SHUT_RDWR)  # which leaves the state of TLS to that thread

    def keep_moving(self) -> None:
        """Outlast any failure, since a reader that has lost its version hears of that from its next read."""
        while not self._released.is_set():
            with selectors.DefaultSelector() as selector:
                selector.register(self._call, selectors.EVENT_READ)  # no byte ever comes, so this is the call's end
                selector.select(MOVES)
            if not self._released.is_set():
                with suppress(errors.Error):
                    self._move()
            self._released.wait(RETRY)
        self._call.close()

    def _move(self) -> None:
        old = self._call
        self._address, self._call = self._take(self._cluster.node_after(self._address), held="true")
        old.close()
