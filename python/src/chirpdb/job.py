"""Jobs: what to ask for, and following one to its end."""

import os
import re
import warnings
from collections.abc import Sequence
from datetime import timedelta
from pathlib import Path
from typing import Any, Literal, Self, TypedDict
from urllib.parse import quote

import numpy as np
from numpy.typing import NDArray

from . import errors
from .cluster import LASTING, Cluster
from .progress import Progress, reporter
from .signal import Signal
from .units import Instant, Quantity, given, plain, utc_text

# A node answers a wait as soon as the job ends, and otherwise after this many seconds: few enough to move a bar.
WAIT_SECONDS = 0.25

Op = Literal["dedisperse", "search", "filter", "fft", "ifft"]
DMs = float | Sequence[float] | NDArray[Any] | Quantity | str
"""One DM, several, or a range written as "LO:HI:STEP"."""
PerChannel = float | Sequence[float] | NDArray[Any] | Quantity
"""One value, or one for each recorded channel."""
File = str | os.PathLike[str]

# The options that say which pulsar to fold.
FOLDING = ("period", "polyco", "predictor", "par", "pulsar")
# Those that take a file.
FILES = ("polyco", "predictor", "par")


class JobOptions(TypedDict, total=False):
    """The options of the commands, under the same names."""

    into: str
    """{} stands for the input's name. {source} stands for its SOURCE, as in a path for polyco, predictor or par."""
    so_far: bool
    """Take an open ingest's unbroken beginning. `Job.info["input_samples"]` says how much that was."""
    edges: Literal["trim", "pad", "wrap"]
    reference: Literal["band", "channel"] | float | Quantity
    taps: str | Signal
    """A filter's impulse response, in place of its `response`. Tap 0 has no delay."""
    from_: float | Quantity | Instant
    """Seconds from the first sample, a UTC time, or "mjd:NUMBER"."""
    duration: float | Quantity
    band: str | Sequence[float | Quantity] | Quantity
    """Sky frequencies in MHz: a pair, or "LO:HI"."""
    zap_band: str | Sequence[Sequence[float | Quantity]] | Quantity
    """Sky frequencies to leave out, in MHz: pairs, or "LO:HI,..."."""
    zap_time: str | Sequence[Sequence[float | Quantity | Instant]] | Quantity
    """Times of the recording to leave out: pairs of what `from_` takes, or "FROM:TO,..."."""
    sk: bool
    """Leave out impulses, and what spectral kurtosis condemns. `Job.info["left_out"]` says how much."""
    zap_by: Literal["filter", "frames"]
    max_width: float | Quantity
    """The widest pulse that a search looks for, in seconds. The next five are also a search's."""
    sigma: float
    coherent_step: float | Quantity
    most: int
    zero_dm: bool
    keep_interference: bool
    rm: float | Quantity
    """The rotation measure to undo, in rad/m^2."""
    feed_gain: PerChannel
    """The second polarisation's gain over the first's. It is undone before that, with the next two."""
    feed_phase: PerChannel
    """In degrees."""
    feed_delay: PerChannel
    """In nanoseconds."""
    output: Literal["voltage", "filterbank", "profile", "pulses", "series"]
    bits: Literal[24, 16, 8]
    """Of each number of stored voltages. 16 and 8 have wider tolerances, and are still read as complex64."""
    channels: int
    average: int
    products: int
    bins: int
    period: float | Quantity | Sequence[float | Quantity] | NDArray[Any]
    """This and the next four may be lists, with an item for each pulsar. In `into`, {pulsar} is each one's name."""
    polyco: File | Sequence[File]
    """A polyco file, or its text."""
    predictor: File | Sequence[File]
    """A tempo2 predictor file, or its text."""
    par: File | Sequence[File]
    """An ephemeris file, or its text. Its DM is the default, and tempo2 on this machine makes its predictor."""
    pulsar: str | Sequence[str]
    site: str
    subint: float | Quantity
    turns: int
    axis_dm: Sequence[float] | Quantity
    transform_length: int
    definition: int
    placement: Literal["auto", "stay", "spread", "cache", "rebalance"]
    method: Literal["auto", "subbands", "transpose", "blocks"]
    width: int
    checkpoint: float | Quantity
    """Seconds between the saves of a long job's progress."""
    key: str
    """Submitting the same key again gives the first job, and makes no second version."""
    if_stale: bool
    """Submit only if no stored result has this input version and this request, and no such job is under way."""
    label: str
    """A name by which to wait for, cancel and drop jobs together."""
    keep: float | str | timedelta | Quantity
    """How long the results live: seconds, or as in "7d". By default, until they are dropped."""


def reference_to(signal: str | Signal) -> str:
    if not isinstance(signal, str | Signal):
        raise TypeError(f"give a Signal or its name, not {type(signal).__name__}: store an array with ingest first")
    if isinstance(signal, Signal) and signal._path != "/v1/samples":
        raise TypeError(f"the weights of {signal.ref} are not stored as a signal: store weights[...] with ingest first")
    return signal.ref if isinstance(signal, Signal) else signal


def seconds_of(option: str, span: float | str | timedelta | Quantity) -> float:
    if not isinstance(span, str):
        return float(plain("duration", span))
    if not re.fullmatch(r"\d+(\.\d+)?[smhd]", span):
        raise errors.Invalid(f"{option} is {span!r}: write a duration such as 90s, 30m, 12h or 7d")
    return float(span[:-1]) * {"s": 1, "m": 60, "h": 3600, "d": 86400}[span[-1]]


def _ranges_text(name: str, pairs: Any) -> str:
    try:
        return ",".join(f"{utc_text(low)}:{utc_text(high)}" for low, high in pairs)
    except (TypeError, ValueError):
        raise errors.Invalid(f"{name} is {pairs!r}: give a list of pairs, as in [(1.5, 2), (7, 8)]") from None


def _pulsars_in(options: dict[str, Any]) -> list[dict[str, Any]]:
    """Give the nth value of each option in FOLDING to the nth pulsar."""
    pulsars: list[dict[str, Any]] = [{}]
    for name in options.keys() & FOLDING:
        several = np.iterable(options[name]) and not isinstance(options[name], str)
        if not (values := list(options[name]) if several else [options[name]]):
            raise errors.Invalid(f"{name} is an empty list: give an item for each pulsar")
        pulsars += ({} for _ in range(len(values) - len(pulsars)))
        for pulsar, value in zip(pulsars, values, strict=False):
            pulsar[name] = _text_of(value) if name in FILES else value
    return pulsars


def _text_of(file: File) -> str:
    """Line ends are kept, and stray bytes replaced, as the command does."""
    return str(file) if "\n" in str(file) else Path(file).read_bytes().decode(errors="replace")


def with_pulsars(request: dict[str, Any], pulsars: list[dict[str, Any]]) -> dict[str, Any]:
    """Return a request for some pulsars in place of its own."""
    common = {key: value for key, value in request.items() if key not in (*FOLDING, "other_pulsars")}
    return common | pulsars[0] | ({"other_pulsars": pulsars[1:]} if pulsars[1:] else {})


def job_request(
    op: Op, signal: str | Signal, dm: DMs | None, response: str | Signal | None, options: JobOptions
) -> dict[str, Any]:
    if unknown := {key for key, value in options.items() if value is not None} - JobOptions.__optional_keys__:
        raise TypeError(f"{op} has no option {min(unknown)!r}: use {sorted(JobOptions.__optional_keys__)}")
    request = given(options) | {"op": op, "input": reference_to(signal)}
    if isinstance(dm, str) and ":" in dm:
        request["dm_range"] = dm
    elif dm is not None:
        request["dm"] = np.asarray(plain("dm", dm), np.float64).ravel()
    for name in request.keys() & {"feed_gain", "feed_phase", "feed_delay"}:
        request[name] = np.asarray(request[name], np.float64).ravel()
    if request.get("rm") == 0:  # which a node would take for none
        request["zero_rm"] = True
    if response is not None:
        request["response"] = reference_to(response)
    if (taps := options.get("taps")) is not None:
        request["taps"] = reference_to(taps)
    if "reference" in request:
        request["reference"] = str(request["reference"])
    if (start := request.pop("from_", None)) is not None:
        request["from"] = utc_text(start)
    if not isinstance(request.get("band", ""), str):
        request["band"] = ":".join(repr(float(mhz)) for mhz in request["band"])
    for name in ("zap_band", "zap_time"):
        if not isinstance(request.get(name, ""), str):
            request[name] = _ranges_text(name, request[name])
    if request.get("duration") == 0:  # which a node would take for the default
        raise errors.Invalid("duration is 0: give a positive number of seconds, or leave it out")
    for name in ("max_width", "sigma", "coherent_step", "most"):
        if request.get(name) == 0:
            raise errors.Invalid(f"{name} is 0: give a positive number, or leave it out")
    if (keep := request.pop("keep", None)) is not None:
        request["keep_seconds"] = seconds_of("keep", keep)
    request = with_pulsars(request, _pulsars_in(request))
    for count in (name for name in request if JobOptions.__annotations__.get(name) is int):
        if request[count] != int(request[count]):
            raise errors.Invalid(f"{count} is {request[count]!r}: give a whole number")
        request[count] = int(request[count])
    return request


def job_path(job_id: str) -> str:
    return "/v1/jobs/" + quote(job_id, safe="")


class Job:
    """A job as it was last seen. It runs in the cluster, and outlives this process."""

    def __init__(self, cluster: Cluster, info: dict[str, Any]) -> None:
        self._cluster = cluster
        self.id: str = info["job"]
        self.info = info
        """What `chirpdb job ID --json` prints: seconds, method, nodes, first_sample and the rest."""

    def __repr__(self) -> str:
        return f"<Job {self.id}: {self.info['request']['op']} {self.info['request']['input']}, {self.state}>"

    @property
    def state(self) -> str:
        """queued or running, and at last done, failed or cancelled."""
        return str(self.info["state"])

    @property
    def ended(self) -> bool:
        return self.state not in ("queued", "running")

    @property
    def current(self) -> bool:
        """Whether `if_stale` found the results stored, and submitted nothing. The job is then done, and names them."""
        return bool(self.info.get("current"))

    def refresh(self) -> Self:
        if not self.current:  # or else the job that made the results may no longer be on record
            self.info = self._cluster.call("GET", job_path(self.id))
        return self

    def cancel(self) -> Self:
        """Stop the job, unless it has ended."""
        if not self.current:
            self.info = self._cluster.call("DELETE", job_path(self.id))
        return self

    def wait(self, progress: Progress = None) -> Self:
        """Return once the job is done, or raise the reason why it failed."""
        with reporter(self.info["request"]["op"], progress) as report:
            try:
                while not self.ended:
                    report(self.info["tasks_done"], self.info["tasks"])
                    self.info = self._cluster.call("GET", job_path(self.id), limits=LASTING, wait=WAIT_SECONDS)
            except BaseException as error:
                error.add_note(f"the job goes on: use job({self.id!r}).wait() or .cancel()")
                raise
            if self.state != "done":
                failure = self.info.get("failure")
                raise errors.from_reply(failure) if failure else errors.Cancelled(f"job {self.id} was {self.state}")
            report(self.info["tasks"], self.info["tasks"])
        for part in ("left_out", "unlisted"):
            if warning := self.info.get(part, {}).get("warning"):
                warnings.warn(warning, stacklevel=2)
        return self

    @property
    def results(self) -> list[Signal]:
        """The version made for each DM. It waits for the job."""
        return [self._open(result) for result in self.wait(False).info["results"]]

    @property
    def result(self) -> Signal:
        """The version made for the first DM, or the only one. It waits for the job."""
        return self._open(self.wait(False).info)

    def _open(self, result: dict[str, Any]) -> Signal:
        ref = f"{result['signal']}@{result['version']}"
        return Signal(self._cluster, self._cluster.call("GET", "/v1/signal", name=ref))
