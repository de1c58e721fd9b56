"""Learning which nodes have been withdrawn. The user's directory may be older, and such a node would not tell."""

import json
import math
import random
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from queue import Empty, SimpleQueue
from typing import Any

from . import threads
from .connection import WITHDRAWN_PATH, Connections, Unreachable, Withdrawn
from .keep import keep

# What has been learnt is relied on for this many seconds.
RELEARN_AFTER = 60.0
# So many nodes are asked at once, and one more for each that fails or disagrees, up to the most.
FIRST_ASKED, MOST_ASKED = 3, 8
# Once one node has answered, the others have this many seconds.
SECOND_OPINION = 2.0
# The generation of a node that has been removed.
FOREVER = 2**31 - 1
# This key is no node's. It grows with each restore with loss, which may have undone a removal.
LAST_RESTORE = "-2"


class Withdrawals:
    """The certificates that one user refuses."""

    def __init__(self, directory: Path, settings: dict[str, Any]) -> None:
        self._given: Withdrawn = settings.get("withdrawn", {})
        self.known: Withdrawn = dict(self._given)
        self.addresses: list[str] = [address for address in settings["nodes"] if address]
        self._learnt = -math.inf
        # This keeps what has been learnt, for a day when only a withdrawn node answers.
        self._file = directory / f"withdrawn-{settings['cluster']}.json"
        with suppress(OSError, ValueError):  # or else it is learnt again
            self._add(_checked(json.loads(self._file.read_bytes())))

    def learn(self, connections: Connections, first: str) -> list[str]:
        """Ask one node and some others, if that is due, and return two that agree. It fails only if none answers."""
        if time.monotonic() - self._learnt < RELEARN_AFTER:
            return []
        others = [address for address in self.addresses if address != first]
        lists, agreed = _poll(connections, [first, *random.sample(others, min(len(others), MOST_ASKED - 1))])
        for listed in lists:
            if not agreed:  # one node can't undo a removal
                listed.pop(LAST_RESTORE, None)
            elif listed.get(LAST_RESTORE, 0) > self.known.get(LAST_RESTORE, 0):
                self._undo_removals(listed)
            if self._add(listed) and agreed:
                keep(self._file, json.dumps(listed))
        self._learnt = time.monotonic()
        return agreed

    def _undo_removals(self, restored: Withdrawn) -> None:
        """Forget the removals that a restore undid, but for those in the user's directory, which may be newer."""
        for node, generation in list(self.known.items()):
            if generation == FOREVER:
                self.known[node] = max(restored.get(node, 0), self._given.get(node, 0))

    def _add(self, more: Withdrawn) -> bool:
        new = {node: generation for node, generation in more.items() if generation > self.known.get(node, 0)}
        self.known.update(new)
        return bool(new)


def _checked(listed: object) -> Withdrawn:
    if not isinstance(listed, dict) or not all(isinstance(generation, int) for generation in listed.values()):
        raise ValueError("not a list of withdrawals")
    return listed


def _poll(connections: Connections, addresses: list[str]) -> tuple[list[Withdrawn], list[str]]:
    """Return the first list on which two nodes agree, or else every list; and the addresses of those two.

    So one node can neither hide its own withdrawal nor have the others refused.
    """
    answers: SimpleQueue[tuple[str, Withdrawn | Exception]] = SimpleQueue()

    def ask(address: str) -> None:
        try:
            answers.put((address, _checked(connections.call(address, "GET", WITHDRAWN_PATH, ()))))
        except Exception as error:
            answers.put((address, error))

    waiting = [partial(ask, address) for address in addresses]
    for question in waiting[: FIRST_ASKED - 1]:
        threads.start(question)
    del waiting[: FIRST_ASKED - 1]
    lists: list[Withdrawn] = []
    answered: list[str] = []
    deadline = None
    for _ in addresses:
        if waiting:
            threads.start(waiting.pop(0))
        try:
            address, answer = answers.get(timeout=None if deadline is None else max(0, deadline - time.monotonic()))
        except Empty:
            break
        if isinstance(answer, Unreachable):
            silence = answer
            continue
        deadline = deadline or time.monotonic() + SECOND_OPINION
        if isinstance(answer, dict):
            if answer in lists:
                return [answer], [answered[lists.index(answer)], address]
            lists.append(answer)
            answered.append(address)
    if deadline is None:
        raise silence
    return lists, []
