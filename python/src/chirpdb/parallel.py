"""Threads that an interrupt cannot hang.

An interrupt may come between any two steps of Python, even while a lock is held. So the caller's thread shares with
the workers only SimpleQueues, whose calls are single steps. concurrent.futures takes locks in Python, and so
does the start of a threading.Thread.
"""

import itertools
from collections.abc import Callable, Iterable
from functools import partial
from queue import SimpleQueue
from threading import Event, local
from typing import Any, Self, TypeVar

from . import threads

T = TypeVar("T")

# What a piece of work returned or raised, as a function that does the same.
Outcomes = SimpleQueue[Callable[[], T]]

_own = local()


def abandonment() -> Event:
    """Return the event which says that this thread's work is not wanted any more."""
    return getattr(_own, "abandoned", None) or Event()


class Workers:
    """Up to `width` threads. Leaving the block ends their work at its next retry, and waits for that."""

    def __init__(self, width: int) -> None:
        self._width, self._abandoned = width, Event()
        self._todo: SimpleQueue[tuple[Callable[[], Any], Outcomes[Any]] | None] = SimpleQueue()
        self._started = 0
        self._ended: SimpleQueue[None] = SimpleQueue()

    def submit(self, work: Callable[[], T], outcomes: Outcomes[T]) -> None:
        if self._started < self._width:
            threads.start(self._serve)
            self._started += 1
        self._todo.put((work, outcomes))

    def _serve(self) -> None:
        _own.abandoned = self._abandoned
        while (task := self._todo.get()) and not self._abandoned.is_set():
            work, outcomes = task
            try:
                outcomes.put(partial(_same, work()))
            except BaseException as error:
                outcomes.put(partial(_raise, error))
        del _own.abandoned
        self._ended.put(None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for _turn in range(self._width):
            self._todo.put(None)
        self._abandoned.set()
        for _turn in range(self._started):
            self._ended.get()


def _same(value: T) -> T:
    return value


def _raise(error: BaseException) -> Any:
    raise error


def in_parallel(
    work: Callable[[T], object], items: Iterable[T], width: int, done: Callable[[T], object] | None = None
) -> None:
    """Work on up to `width` items at once, and tell `done` of each in the caller's thread.

    The first failure, or an interrupt, ends the others at their next retry.
    """

    def finish(item: T) -> T:
        work(item)
        return item

    items, running = iter(items), 0
    finished: Outcomes[T] = SimpleQueue()
    with Workers(width) as workers:
        while True:
            for item in itertools.islice(items, width - running):
                workers.submit(partial(finish, item), finished)
                running += 1
            if not running:
                return
            item = finished.get()()
            running -= 1
            if done:
                done(item)
