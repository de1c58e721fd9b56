"""A progress bar on standard error. Terminals and notebooks both redraw a line that starts with a carriage return."""

import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

Report = Callable[[int, int], object]
"""Is told how many units are done, and of how many."""

Progress = bool | Report | None
"""True or False for a bar or none, None for a bar only in a terminal or notebook, or a function to call instead."""

WIDTH = 30
REDRAW_SECONDS = 0.1


@contextmanager
def reporter(label: str, progress: Progress) -> Iterator[Report]:
    if progress is None:
        progress = "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())
    if not isinstance(progress, bool):
        yield progress
        return
    began = time.monotonic()
    drawn = 0.0

    def draw(done: int, total: int) -> None:
        nonlocal drawn
        now = time.monotonic()
        if progress and (now - drawn >= REDRAW_SECONDS or 0 < total == done):
            drawn, share = now, min(1, done / max(1, total))
            bar = "#" * int(share * WIDTH)
            print(
                f"\r{label:.28} [{bar:{WIDTH}}] {share:4.0%} {now - began:5.1f} s", end="", file=sys.stderr, flush=True
            )

    try:
        yield draw
    finally:
        if drawn:
            print(file=sys.stderr)
