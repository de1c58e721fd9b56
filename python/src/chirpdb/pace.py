"""Compares the nodes that an ingest or a load sends batches to, by the same rule as the Go client's pace.go.

A batch has no time limit, since the slow link may be the client's own. But then all nodes are slow alike. So a batch is
taken from a node only if others are much quicker. The parts of a read or a dump are compared in the same way.
"""

import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterator, Set
from contextlib import contextmanager
from dataclasses import dataclass, field
from threading import Lock
from time import monotonic
from typing import NamedTuple

# A batch lags once it has taken LAG_FACTOR times as long as is usual at other nodes, and at least LEAST_LAG seconds.
# That is longer than a node waits for a slow holder of a copy, which would hold the batch up at any node.
LAG_FACTOR, LEAST_LAG = 4, 5.0
LAG_CHECK = LEAST_LAG / 20
# A node at which a batch has lagged gets no more for this many times as long as that batch had taken.
SHUN_FACTOR = 10
# The fixed cost of a batch, as bytes.
OVERHEAD = 256 << 10


class Lagging(Exception):
    """Other nodes take batches much sooner."""


class _Attempt(NamedTuple):
    began: float
    size: int

    def cost(self) -> float:
        """Return the seconds that it has taken for each byte."""
        return (monotonic() - self.began) / (self.size + OVERHEAD)


@dataclass
class _Node:
    sending: list[_Attempt] = field(default_factory=list)
    cost: float = math.inf  # of the latest batch that it saved, if none has lagged since
    saved: float = -math.inf  # when that was
    shunned_until: float = -math.inf


class Pace:
    """A transfer's view of the nodes, by address. Only workers use it, so no interrupt comes while its lock is held."""

    def __init__(self, answering: Callable[[], Set[str]]) -> None:
        self._answering = answering
        self._lock = Lock()
        self._nodes: defaultdict[str, _Node] = defaultdict(_Node)

    def shunned(self) -> set[str]:
        with self._lock:
            return self._shunned()

    def _shunned(self) -> set[str]:
        now = monotonic()
        return {address for address, node in self._nodes.items() if now < node.shunned_until}

    @contextmanager
    def watch(self, address: str, size: int, moves: int) -> Iterator[Callable[[], None]]:
        """Time a batch, and yield a function to call meanwhile, which raises Lagging if it lags.

        Each time that a batch has been moved doubles the time that it gets, so one that is slow at every node arrives.
        """
        with self._lock:
            node, attempt = self._nodes[address], _Attempt(monotonic(), size)
            node.sending.append(attempt)
        due = attempt.began + LEAST_LAG * 2**moves

        def check() -> None:
            nonlocal due
            if (now := monotonic()) >= due:
                due = now + LAG_CHECK
                with self._lock:
                    if self._give_up(address, attempt, moves):
                        raise Lagging

        try:
            yield check
            with self._lock:
                node.cost, node.saved = attempt.cost(), monotonic()
        finally:
            with self._lock:
                node.sending.remove(attempt)

    def _give_up(self, address: str, attempt: _Attempt, moves: int) -> bool:
        """Report whether a batch lags and has somewhere else to go, and if so shun its node."""
        node, taken, shunned = self._nodes[address], monotonic() - attempt.began, self._shunned()
        if not self._answering() - shunned - {address}:
            return False
        if others := self._others(address, attempt.began):
            if attempt.cost() < LAG_FACTOR * 2**moves * statistics.median_low(others):
                return False
        elif address in shunned:  # no other node has been tried, and one batch has been moved to find out
            return False
        node.cost, node.shunned_until = math.inf, monotonic() + SHUN_FACTOR * taken
        return True

    def _others(self, address: str, began: float) -> list[float]:
        """Return the cost at each other node. Those that have been idle since `began` count only if all have.

        A batch that is still on its way counts, since the first to arrive over a shared link are the lucky ones.
        """
        others = [node for other, node in self._nodes.items() if other != address]
        active = [node for node in others if node.sending or node.saved > began]
        return [max([node.cost, *map(_Attempt.cost, node.sending)]) for node in active or others]
