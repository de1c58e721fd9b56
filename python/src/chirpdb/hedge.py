"""Says when a call should leave a node that has fallen silent, by the same rule as the Go client.

A node is late if a ping to it is overdue, and a witness that was pinged afterwards has answered much sooner. Without
the witness, a client that is far away or behind a full link would find every node late.
"""

import math
import os
from collections.abc import Callable, Set
from contextlib import suppress
from time import monotonic

from . import errors, threads

# A call hears nothing for this many seconds before its node is pinged, and the ping is overdue after twice that.
LOOK = 0.05
# This many times as long as the witness took, the node is waited for again. That covers a handshake.
WITNESS_FACTOR = 3
# So many calls may leave at once. One hedge comes back each second, and one with every CALLS_PER_HEDGE calls.
BURST, CALLS_PER_HEDGE = 64, 32
# The changes that a recorder or a job waits for. Two nodes may work on one at once, and give the same answer.
POSTS = "/v1/jobs", "/v1/explain", "/v1/ingest", "/v1/ingest/batch", "/v1/ingest/close", "/v1/load/piece"


class _Ping:
    def __init__(self, send: Callable[[str], object], address: str) -> None:
        self.address, self.began, self.ended, self.answered = address, monotonic(), math.inf, False
        self.witness: _Ping | None = None
        threads.start(lambda: self._run(send))

    def _run(self, send: Callable[[str], object]) -> None:
        with suppress(errors.Error):
            send(self.address)
            self.answered = True
        self.ended = monotonic()


class Hedges:
    """One client's pings and budget. It takes no lock, which an interrupt could leave held: a race costs a ping."""

    def __init__(self, ping: Callable[[str], object]) -> None:
        self._send = ping
        # Gives the addresses that a call could turn to.
        self.answering: Callable[[], Set[str]] = frozenset
        self._pings: dict[tuple[int, str], _Ping] = {}  # by process too, since a fork takes no thread along
        self._witness = ""  # it stays the same, and so needs one handshake
        self._left, self._refilled = float(BURST), monotonic()

    def covers(self, method: str, path: str) -> bool:
        """Count a call, and report whether it may leave its node."""
        self._left = min(BURST, self._left + 1 / CALLS_PER_HEDGE)
        return (method == "GET" or (method == "POST" and path.split("?")[0] in POSTS)) and len(self.answering()) > 1

    def is_due(self, address: str, silent: float) -> bool:
        """Report whether a call that has heard nothing for some seconds should leave, and if so charge for it."""
        if not self._is_late(address, silent):
            return False
        now = monotonic()
        self._left, self._refilled = min(BURST, self._left + now - self._refilled), now
        if self._left < 1:
            return False
        self._left -= 1
        return True

    def _is_late(self, address: str, silent: float) -> bool:
        if not (others := self.answering() - {address}):
            return False
        now, ping = monotonic(), self._pings.get((os.getpid(), address))
        if ping is None or now - ping.ended > max(LOOK, silent / 4):
            self._pings[os.getpid(), address] = _Ping(self._send, address)
        elif ping.answered or now - ping.began < 2 * LOOK:
            pass
        elif witness := ping.witness:
            return witness.answered and now - witness.ended > WITNESS_FACTOR * (witness.ended - witness.began)
        else:
            if self._witness not in others:
                self._witness = next(iter(others))
            ping.witness = _Ping(self._send, self._witness)
        return False
