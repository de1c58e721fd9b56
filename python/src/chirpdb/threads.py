"""Threads for calls to nodes, which wait for more work instead of ending.

A thread that has used OpenSSL takes one of its global locks as it ends, when Python has already forgotten it. A child
that was forked at that moment would wait for ever in its first handshake.
"""

import os
from _thread import start_new_thread
from collections import deque
from collections.abc import Callable
from queue import SimpleQueue

_idle: deque[SimpleQueue[Callable[[], object]]] = deque()
os.register_at_fork(after_in_child=_idle.clear)


def start(work: Callable[[], object]) -> None:
    """Begin work at once on another thread. It takes no lock, which an interrupt could leave held."""
    try:
        inbox = _idle.pop()
    except IndexError:
        inbox = SimpleQueue()
        start_new_thread(_serve, (inbox,))
    inbox.put(work)


def _serve(inbox: SimpleQueue[Callable[[], object]]) -> None:
    while True:
        inbox.get()()
        _idle.append(inbox)
