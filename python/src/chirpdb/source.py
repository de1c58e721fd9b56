"""{source} in the path of a file that a job is made from. In `into`, the cluster fills it in."""

import os
import re
from collections.abc import Callable, Iterable
from functools import cache
from typing import Any, cast

from . import errors
from .job import FILES, JobOptions
from .signal import Signal

SOURCE = "{source}"
# Whoever ingested a signal wrote its SOURCE, which must not lead to another folder.
_UNSAFE = re.compile(r"^\.|[/\\{}\x00-\x1f\x7f-\x9f]")


def for_source(options: JobOptions, signal: str | Signal, describe: Callable[[str], dict[str, Any]]) -> JobOptions:
    """Return the options for one input, with its SOURCE in their paths."""

    @cache
    def source() -> str:
        return _source_of(signal.info if isinstance(signal, Signal) else describe(signal))

    def fill(value: Any) -> Any:
        if isinstance(value, str | os.PathLike):
            path = str(value)
            return path.replace(SOURCE, source()) if SOURCE in path and "\n" not in path else value
        return [fill(item) for item in value] if isinstance(value, Iterable) else value

    return cast(JobOptions, {name: fill(value) if name in FILES else value for name, value in options.items()})


def _source_of(info: dict[str, Any]) -> str:
    ref, source = f"{info['name']}@{info['version']}", str(info.get("header", {}).get("SOURCE", "")).strip()
    if source.lower() in ("", "unknown", "unset", "none"):
        raise errors.Invalid(f"{ref} has no SOURCE to put in a path: give it one with amend")
    if _UNSAFE.search(source):
        raise errors.Invalid(
            f"the SOURCE of {ref} is {source[:80]!r}, which can't be part of a name: give it another with amend"
        )
    return source
