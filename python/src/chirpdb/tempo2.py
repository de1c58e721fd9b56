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
MISFIT = re.compile(r"RMS error = \d\S* s MAV= (\d[\d.e+-]*) s")  # unless a phase was not a number
ERROR = re.compile(r"\b(ERROR|Error)\b")  # after many of which tempo2 carries on, and exits with 0
AT_ONCE = min(os.cpu_count() or 1, 8)  # runs, each of which takes a core and some hundreds of MB


def with_predictor(cluster: Cluster, request: dict[str, Any]) -> dict[str, Any]:
    """Complete a job's request for each pulsar that has only an ephemeris."""
    pulsars = [{key: request[key] for key in FOLDING if key in request}, *map(dict, request.get("other_pulsars", ()))]

    def complete(pulsar: dict[str, Any]) -> None:
        needed = cluster.call("POST", "/v1/tempo2", with_pulsars(request, [pulsar]))
        # A repeat of a job gets that job's predictor.
        pulsar |= {"par": needed["par"], "predictor": needed.get("predictor") or _predict(needed)}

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


def _predict(needed: dict[str, Any]) -> str:
    """Return the predictor of the first attempt that stays near enough to tempo2's own phases."""
    for attempt in (needed, *needed.get("finer", ())):
        made = [_run(attempt["par"], attempt[key]) for key in ("pred", "pred_after_leap") if key in attempt]
        if (worst := max(misfit for _, misfit in made)) <= attempt["within_s"]:
            return "".join(predictor for predictor, _ in made)
    raise errors.Invalid(
        f"tempo2's finest predictor, for {attempt['pred']!r}, misses the ephemeris by {worst:.2g} s, and only "
        f"{attempt['within_s']:.2g} s would keep the pulse sharp: check that its EPHEM covers the date, fold a "
        "shorter time or a narrower band, at least 11 minutes from any glitch, or give a predictor of your own"
    )


def _run(par: str, pred: str) -> tuple[str, float]:
    """Return a predictor, and the most seconds by which it differs from tempo2's own phases."""
    with tempfile.TemporaryDirectory(prefix="chirpdb-tempo2-") as directory:  # it writes files of fixed names
        Path(directory, "pulsar.par").write_bytes(par.encode())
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
        made, misfit = Path(directory, "t2pred.dat"), MISFIT.search(ran.stdout)
        lines = [line for line in ran.stdout.splitlines() if line.strip()]
        failures = [line for line in lines if ERROR.search(line)]
        if failures or ran.returncode or not made.exists() or not misfit:
            said = "; ".join(failures[:1] or [line for line in lines if not NOISE.search(line)][-4:])
            raise errors.Invalid(
                f"tempo2 made no predictor for {pred!r}: {said}; check the ephemeris, its TZRSITE and the site"
            )
        return made.read_text(), float(misfit[1])
