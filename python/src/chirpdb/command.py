"""Running the chirpdb command, which alone has the file formats, the figures and a client of SQL."""

import json
import os
import subprocess
import warnings
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from . import errors, units
from .cluster import Cluster

# The options that the command spells otherwise.
FLAGS = {"freq_mhz": "freq", "bw_mhz": "bw", "sample_rate_hz": "sample-rate", "from_": "from"}


def run_command(
    cluster: Cluster, verb: str, arguments: Sequence[Any], options: Mapping[str, Any], text: str = ""
) -> Any:
    """Return the last thing that a command prints with --json, given `text` as its input. Its notes become warnings."""
    directory, via = cluster.arguments
    flags = [
        flag for item in units.given({**options, "cluster": directory, "via": via}).items() for flag in _flags(*item)
    ]
    command = [os.environ.get("CHIRPDB_COMMAND", "chirpdb"), verb, "--json", *flags, "--", *arguments]
    try:
        ran = subprocess.run(command, input=text, capture_output=True, encoding="utf-8", errors="replace", check=False)
    except FileNotFoundError:
        raise errors.NotFound(
            f"{verb} needs the command {command[0]}: put it on the PATH, or set CHIRPDB_COMMAND to its path"
        ) from None
    said, printed, end = ran.stderr.splitlines(), None, -1
    while end + 1 < len(ran.stdout):  # each value ends its line
        printed, end = json.JSONDecoder().raw_decode(ran.stdout, end + 1)
    for line in said:
        if line.startswith("note: "):
            warnings.warn(line.removeprefix("note: "), stacklevel=3)
        elif ran.returncode and line.startswith('{"kind":'):  # a failure that follows a report
            printed = json.loads(line)
    if ran.returncode == 0:
        return printed
    if isinstance(printed, dict) and "error" in printed:
        raise errors.from_reply(printed)
    raise errors.Internal(f"{verb} ended with status {ran.returncode}: {' '.join(said[-3:])}")


def _flags(option: str, value: Any) -> list[str]:
    if isinstance(value, Mapping):
        texts = ['"' + f"{key}={item}".replace('"', '""') + '"' for key, item in units.header_texts(value).items()]
    elif np.iterable(value) and not isinstance(value, str):
        texts = [(":" if option == "band" else ",").join(map(str, value))]
    else:
        texts = [units.utc_text(value)]
    return [f"--{FLAGS.get(option, option.replace('_', '-'))}={text}" for text in texts]
