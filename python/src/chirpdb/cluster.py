"""Calls that any node may answer. Every call of the API is safe to repeat, so a failed one moves on unasked."""

import itertools
import json
import math
import random
import time
import zlib
from collections.abc import Callable, Sequence, Set
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple, TypeVar
from urllib.parse import urlencode

import numpy as np

from . import errors
from .connection import WITHDRAWN_PATH, Body, Check, Connections, Unreachable
from .pace import Lagging, Pace
from .parallel import abandonment, in_parallel
from .withdrawals import Withdrawals

T = TypeVar("T")


class RetryLimits(NamedTuple):
    """How many seconds a call goes on after its first failure."""

    answering: float  # while some node answers
    silent: float  # while none does
    busy: float  # while the answer is Overloaded, for work that has already begun


BRIEF = RetryLimits(10, 2, busy=0)  # outlasts an election, but is quick to say that no cluster is running
READING = RetryLimits(15, 5, busy=15)
LASTING = RetryLimits(
    120, 120, busy=3
)  # outlasts a restart of the whole cluster, but is quick to say that disks are full

# A node that gave no answer is tried last for this many seconds.
SUSPICION = 10.0
# No call gives up before it has tried this many nodes, and asked whether any other answers.
LEAST_NODES, ASKED_AT_ONCE = 6, 256
# A client goes by its list of nodes for this many seconds for each node in it. No cluster replaces its nodes faster,
# so a client in use never outlives all that it knows.
REFRESH_PER_NODE = 2.0


class Cluster:
    """The nodes that one user's credentials list, and later those that the cluster itself lists."""

    def __init__(self, directory: Path, via: Sequence[int] | None) -> None:
        self.arguments = directory, via
        if (directory / "cluster.json").exists():
            directory = directory / "users" / "admin"
        try:
            settings = json.loads((directory / "client.json").read_bytes())
            self.id: str = settings["cluster"]
            self.user: str = settings["user"]
            listed: list[str] = settings["nodes"]
            self._withdrawals = Withdrawals(directory, settings)
            self.connections = Connections(directory, settings["cluster"], self._withdrawals.known)
        except (FileNotFoundError, NotADirectoryError) as cause:
            raise errors.NotFound(
                f"{directory} holds no credentials: name a directory made by "
                "`chirpdb cluster start`, `cluster init` or `user add`"
            ) from cause
        except (OSError, ValueError, KeyError) as cause:
            raise errors.Invalid(f"the credentials in {directory} cannot be read ({cause}): copy them again") from cause
        self._addresses = {n: a for n, a in enumerate(listed) if a and (via is None or n in via)}
        if not self._addresses or not set(via or ()) <= set(self._addresses):
            raise errors.NotFound(f"the credentials in {directory} lack a node asked for: they list {listed}")
        self._home = random.choice(self.nodes)
        self._suspect_until: dict[int, float] = {}
        self.connections.hedges.answering = self.answering
        self._refreshed = time.monotonic() if via is None else math.inf

    def __reduce__(self) -> tuple[Any, ...]:
        return Cluster, self.arguments

    @property
    def nodes(self) -> list[int]:
        return list(self._addresses)

    def call(self, method: str, path: str, body: object = None, limits: RetryLimits = BRIEF, **query: object) -> Any:
        """Make a JSON call of any node. Query values of None are left out."""
        return self.retry(limits, None, lambda address: self.send(address, method, with_query(path, query), body))

    def send(self, address: str, method: str, path: str, body: object = None) -> Any:
        """Make one attempt."""
        return self.connections.call(address, method, path, [] if body is None else [json_line(body)])

    def deliver(self, pace: Pace, best: int, path: str, body: Body, **query: object) -> None:
        """Post a line and its samples to the best node, and through another if they lag there.

        Each disk compares what it has written with the checksum that is taken here.
        """
        line, *samples = body
        crc = _crc32(samples)
        path = with_query(path, query | {"line_crc32": zlib.crc32(line), "crc32": crc})

        def attempt(address: str, check: Check) -> None:
            try:
                self.connections.call(address, "POST", path, body, check)
            except errors.Unavailable as cause:
                if _crc32(samples) == crc:
                    raise
                raise errors.Corrupt(
                    "some samples changed while they were being sent, so they were not stored: "
                    "if nothing has written to them, test this machine's memory"
                ) from cause

        self.paced(pace, LASTING, best, sum(map(len, body)), attempt)

    def paced(self, pace: Pace, limits: RetryLimits, best: int, size: int, attempt: Callable[[str, Check], T]) -> T:
        """Retry a transfer of about `size` bytes, and begin again at another node each time that it lags."""
        moves = 0

        def watched(address: str) -> T:
            # A node that was chosen in spite of its health was the best there was.
            movable = moves == 0 and not self._is_unsound(address)
            with pace.watch(address, size, moves) as check_lag:

                def check() -> None:
                    if movable and self.connections.unsound and self._is_unsound(address):
                        raise Lagging
                    check_lag()

                return attempt(address, check)

        while True:
            try:
                return self.retry(limits, best, watched, pace.shunned())
            except Lagging:
                moves += 1

    def _is_unsound(self, address: str) -> bool:
        return address in map(self._addresses.get, self.connections.unsound)

    def answering(self) -> set[str]:
        """Return the addresses of the nodes that have not lately failed to answer."""
        now = time.monotonic()
        return {address for node, address in self._addresses.items() if self._suspect_until.get(node, 0) <= now}

    def retry(
        self, limits: RetryLimits, preferred: int | None, attempt: Callable[[str], T], shunned: Set[str] = frozenset()
    ) -> T:
        """Make attempts on one node's address after another, until one gets an answer. Those shunned come later."""
        abandoned = abandonment()
        tried: set[int] = set()
        answer: errors.Error | None = None  # the last failure that a node reported itself
        since = busy_since = 0.0
        searched = False
        for attempts in itertools.count(1):
            node, address = self._choose(self._home if preferred is None else preferred, tried, shunned)
            try:
                quickest = self._withdrawals.learn(self.connections, address)
                if preferred is None and quickest and address not in quickest:  # it may be silent
                    others = ((n, a) for n, a in self._addresses.items() if a in quickest)
                    node, address = next(others, (node, address))
                result = attempt(address)
            except Unreachable as error:
                self._suspect_until[node] = time.monotonic() + SUSPICION
                silence = error
            except (errors.Unavailable, errors.Overloaded) as error:
                if isinstance(error, errors.Overloaded):
                    busy_since = busy_since or time.monotonic()
                    if time.monotonic() - busy_since >= limits.busy:
                        raise
                answer = error
            else:
                if preferred is None:
                    self._home = node
                self._refresh_if_old(address)
                return result
            tried.add(node)
            since = since or time.monotonic()
            waited = time.monotonic() - since
            if attempts > 2 and len(tried) >= min(len(self._addresses), LEAST_NODES):
                if waited > (limits.answering if answer else limits.silent):
                    if answer or searched or (found := self._any_answering(self._addresses.keys() - tried)) is None:
                        break
                    self._home, preferred, searched = found, None, True
                    self._suspect_until.pop(found, None)
            if abandoned.wait(min(0.025 * (attempts - 1), 0.5)):
                break
        raise answer or errors.Unavailable(
            f"no node answers ({silence}): check the cluster with `chirpdb cluster status`"
        )

    def node_at(self, address: str) -> int:
        """Return the node that has an address, or -1 if it has just been removed."""
        return next((node for node, at in self._addresses.items() if at == address), -1)

    def _any_answering(self, nodes: Set[int]) -> int | None:
        """Ask many nodes at once, since most of those in an old user's directory may have been retired."""
        addresses = self._addresses
        found: list[int] = []

        def ask(node: int) -> None:
            with suppress(errors.Error):
                self.connections.call(addresses[node], "GET", WITHDRAWN_PATH, ())
                found.append(node)

        in_parallel(ask, (node for node in nodes & addresses.keys() if not found), ASKED_AT_ONCE)
        return next(iter(found), None)

    def _refresh_if_old(self, address: str) -> None:
        """Ask a node that has just answered which nodes there are now."""
        if time.monotonic() - self._refreshed < REFRESH_PER_NODE * len(self._addresses):
            return
        self._refreshed = time.monotonic()
        with suppress(errors.Error):  # the old list serves until the next try
            nodes = self.send(address, "GET", "/v1/nodes")["nodes"]
            self._addresses = {n["node"]: n["address"] for n in nodes if n["state"] != "removed"}
            self._withdrawals.addresses = list(self._addresses.values())

    def _choose(self, preferred: int, tried: set[int], shunned: Set[str]) -> tuple[int, str]:
        now, addresses = time.monotonic(), self._addresses  # another thread may replace them
        node = min(
            addresses,
            key=lambda n: (
                n in tried,
                self._suspect_until.get(n, 0) > now,
                addresses[n] in shunned,
                n in self.connections.unsound,
                n != preferred or n in tried,
                random.random(),
            ),
        )
        return node, addresses[node]


def _crc32(parts: Body) -> int:
    crc = 0
    for part in parts:
        crc = zlib.crc32(part, crc)
    return crc


def with_query(path: str, query: dict[str, Any]) -> str:
    given = {key: value for key, value in query.items() if value is not None}
    return f"{path}?{urlencode(given, doseq=True)}" if given else path


def json_line(body: object) -> bytes:
    try:
        return json.dumps(body, allow_nan=False, default=_from_numpy).encode() + b"\n"
    except ValueError as cause:
        raise errors.Invalid("the request has a NaN or an infinity: give finite numbers") from cause


def _from_numpy(value: object) -> object:
    if isinstance(value, np.generic | np.ndarray):
        if value.dtype.kind == "f":
            return value.astype(float).tolist()  # a longdouble's own tolist() gives longdoubles
        if value.dtype.kind in "cmM":
            raise TypeError(f"{value!r} cannot be sent: give a real number")
        return value.tolist()
    raise TypeError(f"{value!r} cannot be sent: give a number or a string")
