"""Running tempo2, to turn a pulsar's ephemeris into a predictor."""

import os
import re
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

from . import errors
from .cluster import Cluster
from .job import FOLDING, with_pulsars
from .parallel import in_parallel

# tempo2 lengthens its clock tables a row at a time. With glibc's defaults each row is a system call.
MALLOC_SETTINGS = {"MALLOC_MMAP_MAX_": "0", "MALLOC_TOP_PAD_": str(64 << 20)}
NOISE = re.compile("warning|warranty|free software|GPL|TROP|Calculating|Updating TOA|^[*]{3}", re.IGNORECASE)
MISFIT = re.compile(r"RMS error = (\S+) s")
AT_ONCE = min(os.cpu_count() or 1, 8)  # runs, each of which takes a core and some hundreds of MB
WORST_MISFIT = 0.01  # turns, as a root mean square


def with_predictor(cluster: Cluster, request: dict[str, Any]) -> dict[str, Any]:
    """Complete a job's request for each pulsar that has only an ephemeris."""
    pulsars = [{key: request[key] for key in FOLDING if key in request}, *map(dict, request.get("other_pulsars", ()))]

    def complete(pulsar: dict[str, Any]) -> None:
        needed = cluster.call("POST", "/v1/tempo2", with_pulsars(request, [pulsar]))
        runs = (needed[key] for key in ("pred", "pred_after_leap") if key in needed)
        made = (_predict(needed["par"], pred, needed["spin_hz"]) for pred in runs)
        pulsar |= {
            "par": needed["par"],
            "predictor": needed.get("predictor") or "".join(made),
        }  # a repeat gets its job's

    if lacking := [pulsar for pulsar in pulsars if pulsar.keys() - {"pulsar"} == {"par"}]:
        in_parallel(complete, lacking, AT_ONCE)
    return with_pulsars(request, pulsars)


def with_predictors(cluster: Cluster, requests: list[dict[str, Any]]) -> Iterator[dict[str, Any]]:
    """Complete some requests, several at a time. One that fails is left for its submission to report."""

    def complete(request: dict[str, Any]) -> None:
        with suppress(errors.Error):
            request |= with_predictor(cluster, request)

    while requests:
        count = max(1, AT_ONCE // (1 + len(requests[0].get("other_pulsars", ()))))
        some, requests = requests[:count], requests[count:]
        if "par" in some[0]:
            in_parallel(complete, some, count)
        yield from some


def _predict(par: str, pred: str, spin_hz: float) -> str:
    with tempfile.TemporaryDirectory(prefix="chirpdb-tempo2-") as directory:  # it writes files of fixed names
        # tempo2 would take a byte-order mark for part of the first name.
        Path(directory, "pulsar.par").write_bytes(par.removeprefix("\ufeff").encode())
        try:
            ran = subprocess.run(
                ["tempo2", "-npsr", "1", "-f", "pulsar.par", "-pred", pred],
                cwd=directory,
                env=os.environ | MALLOC_SETTINGS,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                errors="replace",
                check=False,
            )
        except FileNotFoundError:
            raise errors.Invalid(
                "par needs the program tempo2, which is not on this machine's PATH: "
                "install it (conda-forge has it), or give predictor or polyco as well"
            ) from None
        made = Path(directory, "t2pred.dat")
        if ran.returncode or not made.exists():
            said = "; ".join([line for line in ran.stdout.splitlines() if line.strip() and not NOISE.search(line)][-4:])
            raise errors.Invalid(
                f"tempo2 made no predictor for {pred!r}: {said}; check the ephemeris, its TZRSITE and the site"
            )
        misfit = MISFIT.search(ran.stdout)
        if misfit and (turns := float(misfit[1]) * spin_hz) > WORST_MISFIT:
            raise errors.Invalid(
                f"tempo2's predictor for {pred!r} misses the ephemeris by {turns:.2g} turns, which would smear "
                "the pulse: check the site and the time, since this happens at the horizon, or give a predictor"
            )
        return made.read_text()
