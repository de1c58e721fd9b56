"""A user's way to a cluster."""

import builtins
import os
import secrets
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Self, Unpack

from numpy.typing import ArrayLike

from . import errors
from .cluster import BRIEF, Cluster, with_query
from .ingest import IngestOptions, Source, ingest, request_for
from .job import DMs, Job, JobOptions, Op, job_path, job_request, reference_to
from .progress import Progress, reporter
from .signal import Signal


def connect(directory: str | os.PathLike[str] | None = None, *, via: Sequence[int] | None = None) -> "Client":
    """Read the credentials in a user's or a cluster's directory, by default $CHIRPDB_CLUSTER. It makes no call.

    With `via`, the client talks only to those nodes.
    """
    directory = directory or os.environ.get("CHIRPDB_CLUSTER")
    if not directory:
        raise errors.Invalid("no cluster was named: give its directory, or set CHIRPDB_CLUSTER")
    return Client(Cluster(Path(directory).expanduser().absolute(), via))


class Client:
    """Made by `connect`. It may be shared between threads, forked and pickled.

    Wherever a signal is wanted, give NAME for its latest version, NAME@VERSION, or a Signal.
    """

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.user = cluster.user
        # By name, the base and the request of an append that has not returned, and yet may have made its version.
        self._in_doubt: dict[str, tuple[dict[str, Any] | None, dict[str, Any]]] = {}

    def close(self) -> None:
        self._cluster.connections.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def info(self, signal: str | Signal) -> dict[str, Any]:
        """Return what `chirpdb info --json` prints."""
        return dict(self._cluster.call("GET", "/v1/signal", name=reference_to(signal)))

    def __getitem__(self, name: str) -> Signal:
        """Open a signal for slicing."""
        return Signal(self._cluster, self.info(name))

    def __contains__(self, name: str) -> bool:
        try:
            self.info(name)
        except errors.NotFound:
            return False
        return True

    def list(self, prefix: str = "", *, versions: bool = False) -> builtins.list[Signal]:
        """Return the signals whose names have a prefix, in order: the latest version of each, or all."""
        return [Signal(self._cluster, info) for info in self._pages(prefix=prefix, versions=versions)]

    def _pages(self, **query: Any) -> Iterator[dict[str, Any]]:
        after = None
        while after != "":
            page = self._cluster.call("GET", "/v1/signals", after=after, **query)
            yield from page["signals"] or ()
            after = page.get("next", "")

    def check(self, signal: str | Signal) -> dict[str, Any]:
        """Read every row from disk, and return what `chirpdb check --json` prints."""
        return dict(self._cluster.call("POST", "/v1/check", name=reference_to(signal)))

    def drop(self, signal: str | Signal) -> None:
        """Remove every version of NAME, or the one that NAME@VERSION or a Signal means."""
        ref = reference_to(signal)
        # The request names the last version it means. Repeated, it then spares whatever has taken the name since.
        through = self.info(ref)["version"]
        if "@" not in ref:
            through = max([through, *(info["version"] for info in self._pages(name=ref, versions=True))])
        path = with_query("/v1/signal", {"name": ref, "through": through})
        attempts = 0

        def attempt(address: str) -> None:
            nonlocal attempts
            attempts += 1
            try:
                self._cluster.send(address, "DELETE", path)
            except errors.NotFound:
                if attempts == 1:  # otherwise an attempt whose outcome was unknown did it
                    raise

        self._cluster.retry(BRIEF, None, attempt)

    def ingest(
        self,
        name: str,
        data: ArrayLike,
        *,
        append: bool = False,
        progress: Progress = None,
        **options: Unpack[IngestOptions],
    ) -> Signal:
        """Store an array of (time), (time, channel) or (time, channel, pol).

        int8 and int16 are kept as they are, and other types become float32 or complex64. A fourth axis of 2 holds
        real and imaginary parts. After a failure, the same call sends only what is missing. With `append`, the
        samples follow those of the latest version, in a new one.
        """
        source = Source(data)
        with reporter(f"ingest {name}", progress) as report:
            request = self._appending(name, source, options) if append else request_for(name, source, None, options)
            try:
                signal = Signal(self._cluster, ingest(self._cluster, request, source, report))
            except (errors.Invalid, errors.Exists):
                self._in_doubt.pop(name, None)  # the same request would only be refused again
                raise
        self._in_doubt.pop(name, None)
        return signal

    def _appending(self, name: str, source: Source, options: IngestOptions) -> dict[str, Any]:
        """Return the request for an append: the last one again, if this repeats a call that did not return."""
        whole = [info for info in self._pages(name=name, versions=True) if not info["open"]]
        base = whole[-1] if whole else None
        if base and name in self._in_doubt:
            earlier, request = self._in_doubt[name]
            if earlier != base and request_for(name, source, earlier, options) == request:
                return request
        request = request_for(name, source, base, options)
        self._in_doubt[name] = base, request
        return request

    def submit(
        self,
        op: Op,
        signal: str | Signal,
        *,
        dm: DMs | None = None,
        response: str | Signal | None = None,
        **options: Unpack[JobOptions],
    ) -> Job:
        """Queue a job, and return without waiting for it."""
        request = job_request(op, signal, dm, response, options)
        request["key"] = request.get("key") or secrets.token_hex(16)  # so that a retry cannot make two jobs
        return Job(self._cluster, self._cluster.call("POST", "/v1/jobs", request))

    def explain(
        self,
        op: Op,
        signal: str | Signal,
        *,
        dm: DMs | None = None,
        response: str | Signal | None = None,
        **options: Unpack[JobOptions],
    ) -> dict[str, Any]:
        """Return the plans for a job, their prices and why one would be chosen, without running it."""
        return dict(self._cluster.call("POST", "/v1/explain", job_request(op, signal, dm, response, options)))

    def dedisperse(
        self, signal: str | Signal, dm: DMs, *, progress: Progress = None, **options: Unpack[JobOptions]
    ) -> Job:
        """Remove dispersion coherently at one DM or several, and wait for the commit."""
        return self.submit("dedisperse", signal, dm=dm, **options).wait(progress)

    def filter(
        self,
        signal: str | Signal,
        response: str | Signal,
        dm: DMs | None = None,
        *,
        progress: Progress = None,
        **options: Unpack[JobOptions],
    ) -> Job:
        """Compute ifft(fft(signal) * response), dedispersed too if there is a DM, and wait for the commit."""
        return self.submit("filter", signal, dm=dm, response=response, **options).wait(progress)

    def fft(self, signal: str | Signal, *, progress: Progress = None, **options: Unpack[JobOptions]) -> Job:
        """Compute numpy.fft.fft along time, and wait for the commit."""
        return self.submit("fft", signal, **options).wait(progress)

    def ifft(self, signal: str | Signal, *, progress: Progress = None, **options: Unpack[JobOptions]) -> Job:
        """Compute numpy.fft.ifft along time, and wait for the commit."""
        return self.submit("ifft", signal, **options).wait(progress)

    def job(self, job_id: str) -> Job:
        return Job(self._cluster, self._cluster.call("GET", job_path(job_id)))

    def jobs(self, *, user: str | None = None, active: bool = False, limit: int | None = None) -> builtins.list[Job]:
        """Return jobs, the newest first."""
        reply = self._cluster.call("GET", "/v1/jobs", user=user, active=active, limit=limit)
        return [Job(self._cluster, info) for info in reply["jobs"]]
