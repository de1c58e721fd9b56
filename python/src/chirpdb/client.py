"""A user's way to a cluster."""

import builtins
import itertools
import operator
import os
import secrets
import time
from collections.abc import Iterable, Iterator, Sequence
from datetime import date, timedelta
from functools import partial
from pathlib import Path
from typing import Any, Self, Unpack, cast

from numpy.typing import ArrayLike

from . import errors
from .amend import Amendment, amend_request
from .cluster import BRIEF, LASTING, Cluster, RetryLimits, with_query
from .command import pipe_to_ingest, run_command
from .copies import as_recorded, at_two_bits, inherit
from .dump import File, LoadOptions, dump, load
from .find import Where, where_query
from .ingest import (
    IngestOptions,
    Source,
    description,
    description_of_append,
    ingest,
    rate_follows_band,
    request_for,
    share_a_clock,
)
from .job import WAIT_SECONDS, DMs, Job, JobOptions, Op, job_path, job_request, reference_to, seconds_of
from .lazy import dedispersion_in
from .many import Jobs, requests_for, submit_all
from .origin import origin_of, privacy_of, removals
from .progress import Progress, reporter
from .signal import Signal
from .source import for_source
from .tempo2 import with_predictor, with_predictors
from .units import Instant, Quantity, given, position_text, reusable, utc_text

# The cheapest call whose reply has the catalog's revision.
_REVISION = "/v1/signals?name=_&limit=1"


def connect(directory: str | os.PathLike[str] | None = None, *, via: Sequence[int] | None = None) -> "Client":
    """Read the credentials in a user's or a cluster's directory, by default $CHIRPDB_CLUSTER. It makes no call.

    With `via`, the client talks only to those nodes, except to ask which have been withdrawn.
    """
    directory = directory or os.environ.get("CHIRPDB_CLUSTER")
    if not directory:
        raise errors.Invalid("no cluster was named: give its directory, or set CHIRPDB_CLUSTER")
    return Client(Cluster(Path(directory).expanduser().absolute(), via))


def _request_id() -> str:
    """Return an ID by which any node knows a repeat of a request, and answers as the try that took effect did."""
    return secrets.token_hex(16)


def _names(users: Sequence[str]) -> list[str]:
    return [users] if isinstance(users, str) else list(users)


class Client:
    """Made by `connect`. It may be shared between threads, forked and pickled.

    Wherever a signal is wanted, give NAME for its latest version, NAME@VERSION, or a Signal.
    """

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.user = cluster.user

    def close(self) -> None:
        """Close the connections. To end an ingest, see `close_ingest`."""
        self._cluster.connections.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def info(self, signal: str | Signal) -> dict[str, Any]:
        """Return what `chirpdb info --json` prints."""
        return dict(self._cluster.call("GET", "/v1/signal", name=reference_to(signal), survives=True))

    def _describe(self, signal: str | Signal) -> dict[str, Any]:
        """Return `info` without "survives", for which the nodes would have to look for the files."""
        return dict(self._cluster.call("GET", "/v1/signal", name=reference_to(signal)))

    def __getitem__(self, name: str) -> Signal:
        """Open a signal for slicing."""
        return Signal(self._cluster, self._describe(name))

    def __contains__(self, name: str) -> bool:
        try:
            self._describe(name)
        except errors.NotFound:
            return False
        return True

    def list(
        self, prefix: str = "", *, versions: bool = False, trash: bool = False, **where: Unpack[Where]
    ) -> builtins.list[Signal]:
        """Return the signals that have a prefix and meet some conditions: the latest version of each, or all.

        With `trash`, return the dropped recordings that `undrop` can bring back.
        """
        signals = []
        for page in self._pages(prefix=prefix, versions=versions, trash=trash, **where_query(where)):
            for info in page["signals"] or ():
                signals.append(Signal(self._cluster, info))
                signals[-1]._listed = page["revision"], trash
        return signals

    def _pages(self, after: str | None = None, **query: Any) -> Iterator[dict[str, Any]]:
        while after != "":
            yield (page := self._cluster.call("GET", "/v1/signals", after=after, **query))
            after = page.get("next", "")

    def check(self, signal: str | Signal) -> dict[str, Any]:
        """Read every row from disk, and return what `chirpdb check --json` prints."""
        return dict(self._cluster.call("POST", "/v1/check", name=reference_to(signal)))

    def seal(self, signal: str | Signal, *, free_spare: bool = False) -> Signal:
        """Seal a recording into stripes now, and return it once those are proven.

        With `free_spare` its old copies are freed then, and not a week later.
        """
        request = {"signal": reference_to(signal), "free_spare": free_spare}
        return Signal(self._cluster, self._setting("POST", "/v1/seal", request))

    def drop(self, signal: str | Signal, *, purge: bool = False) -> None:
        """Remove every version of NAME, or the one that NAME@VERSION or a Signal means.

        A recording goes to the trash for 7 days. `purge` deletes it for good, even if it is there already.
        A Signal from `list` that has left the trash or changed hands since is spared, with `Conflict`.
        """
        ref = reference_to(signal)
        for tries_left in reversed(range(5)):
            # The request names the last version it means. Repeated, it then spares whatever has taken the name since.
            versions = self._versions(ref, trash=False) + (self._versions(ref, trash=True) if purge else [])
            last = max(versions or [self._describe(ref)], key=operator.itemgetter("version"))  # which says why not
            seen = None
            if isinstance(signal, Signal) and signal._listed and (signal._listed[1] or last["owner"] != signal.owner):
                seen = signal._listed[0]
            try:
                self._as_of_now("DELETE", "/v1/signal", None, seen, name=ref, through=last["version"], purge=purge)
                return
            except errors.Conflict:
                # A recording that is still growing changes by itself. The trash keeps it, whatever else has happened.
                if purge or not last["open"] or not tries_left:
                    raise

    def _versions(self, ref: str, trash: bool) -> builtins.list[dict[str, Any]]:
        """Return the versions that NAME or NAME@VERSION covers. Unlike `info`, it needs none of their files."""
        name, numbered, number = ref.partition("@")
        after = f"{name}@{int(number) - 1}" if number.isdecimal() and int(number) > 1 else None
        pages = self._pages(after, name=name, versions=True, trash=trash, limit=1 if numbered else None)
        listed = (info for page in pages for info in page["signals"] or ())
        meant = itertools.islice(listed, 1) if numbered else listed
        return [info for info in meant if ref in (name, f"{name}@{info['version']}")]

    def drop_label(self, label: str) -> int:
        """Remove the results of all your jobs that have a label, and return how many they were.

        Results that you were given, or loaded from a dump, stay.
        """
        return len(self._as_of_now("DELETE", "/v1/results", label=label)["dropped"])

    def undrop(self, signal: str | Signal, *, into: str | None = None) -> Signal:
        """Bring every version of NAME back from the trash, or the one that NAME@VERSION or a Signal means.

        With `into`, copy the newest of them to that new name instead. It returns the newest that came back.
        """
        back = self._as_of_now("POST", "/v1/undrop", name=reference_to(signal), into=into)
        return self[f"{back['name']}@{max(back['versions'])}"]

    def _as_of_now(self, method: str, path: str, body: object = None, seen: int | None = None, **query: Any) -> Any:
        """Make a change that takes nothing which is made, brought back or handed over after `seen`, or from now on."""
        revision = seen or self._cluster.call("GET", _REVISION)["revision"]
        return self._cluster.call(method, path, body, revision=revision, request=_request_id(), **query)

    def _setting(self, method: str, path: str, body: object = None, limits: RetryLimits = BRIEF, **query: Any) -> Any:
        """Give each attempt the catalog's revision, so that one which was given up on can't undo a later request."""

        def attempt(address: str) -> Any:
            revision = self._cluster.send(address, "GET", _REVISION).get("revision")
            return self._cluster.send(address, method, with_query(path, {**query, "revision": revision}), body)

        return self._cluster.retry(limits, None, attempt)

    def close_ingest(self, signal: str | Signal, *, discard: bool = False, gaps: bool = False) -> Signal:
        """End an open ingest, so that jobs can use it. Every saved batch is kept, and missing ones become gaps.

        With `discard` it ends at the first missing batch, and those beyond are deleted for good.
        `gaps` only rules that out.
        """
        if discard and gaps:
            raise errors.Invalid("give either discard or gaps")
        info = self._describe(signal)
        version = {"name": info["name"], "version": info["version"]}
        if info["open"] and discard:
            info = self._as_of_now("POST", "/v1/ingest/close", version | {"prefix": True, "discard": True})
        elif info["open"]:
            info = self._setting("POST", "/v1/ingest/close", version | {"saved": True}, LASTING)
        return Signal(self._cluster, info)

    def accept_loss(self, signal: str | Signal) -> Signal:
        """Make a new version of a recording, in which whatever is lost in both copies is a gap."""
        return Signal(self._cluster, self._as_of_now("POST", "/v1/accept-loss", name=reference_to(signal)))

    def join(self, name: str, members: Iterable[str | Signal]) -> Signal:
        """Make one observation of several recorders' bands, given in any order. It copies no samples."""
        if isinstance(members, str | Signal):
            raise TypeError("give a list of members")
        request = {"name": name, "members": [reference_to(m) for m in members]}
        made = self._setting("POST", "/v1/join", request, request=_request_id())
        return self[f"{made['name']}@{made['version']}"]

    def amend(self, signal: str | Signal, **changes: Unpack[Amendment]) -> Signal:
        """Make a new version of a recording's rows, with its band, rate, start or header put right."""
        made = self._setting("POST", "/v1/amend", amend_request(reference_to(signal), changes), request=_request_id())
        return self[f"{made['name']}@{made['version']}"]

    def extract(
        self,
        signal: str | Signal,
        *,
        from_: float | Quantity | Instant | None = None,
        duration: float | Quantity | None = None,
        dm: float | Quantity | None = None,
        reference: str | float | Quantity | None = None,
        into: str | None = None,
    ) -> Signal:
        """Copy a stretch's original bits into an independent recording, which is as private as its source.

        The options are those of a job. With `dm`, the stretch's sweep is kept too. No sample passes through here.
        """
        request = given({"from_": from_, "duration": duration, "dm": dm, "reference": reference, "into": into})
        if request.get("duration") == 0:  # which a node would take for the default
            raise errors.Invalid("duration is 0: give a positive number of seconds, or leave it out")
        request["input"], request["reference"] = reference_to(signal), str(request.get("reference", ""))
        request["from"] = None if from_ is None else utc_text(request.pop("from_"))
        made = self._setting("POST", "/v1/extract", request, request=_request_id())
        return self[f"{made['name']}@{made['version']}"]

    def status(self) -> dict[str, Any]:
        """Return each node's free space and load, what lacks copies, and how many jobs are running and queued."""
        return dict(self._cluster.call("GET", "/v1/status"))

    def quota(self, user: str | None = None) -> dict[str, Any]:
        """Return what `chirpdb user quota --json` prints, by default for this user."""
        return dict(self._cluster.call("GET", "/v1/quota", name=user or self.user))

    def set_quota(self, user: str, size: int | None) -> dict[str, Any]:
        """Set the most bytes that a user's results may take, or with None remove the limit. It needs an admin."""
        return dict(self._setting("POST", "/v1/quota", {"name": user, "bytes": size}))

    def maintain(self, node: int, duration: float | str | timedelta = "30m", *, cancel: bool = False) -> dict[str, Any]:
        """Rebuild nothing while a node is away, or with `cancel` end that. It needs an admin.

        It raises `Conflict` if stopping the node would put any row or the catalog out of reach.
        """
        path = f"/v1/nodes/{operator.index(node)}/maintain"
        if cancel:
            return dict(self._setting("DELETE", path))
        return dict(self._setting("POST", path, {"seconds": seconds_of("duration", duration)}))

    def rebalance(self, *, detach: bool = False, cancel: bool = False, progress: Progress = None) -> dict[str, Any]:
        """Even out every disk, and return what `chirpdb cluster rebalance --json` prints. It needs an admin.

        The cluster goes on with it if this call is interrupted, or with `detach` does not wait.
        """
        state = self._setting("DELETE" if cancel else "POST", "/v1/rebalance")
        with reporter("rebalance", progress) as report:
            while state["running"] and not detach:
                time.sleep(WAIT_SECONDS)
                state = self._cluster.call("GET", "/v1/rebalance", limits=LASTING)
                report(state["moved_bytes"], state["moved_bytes"] + state["left_bytes"])
        if state.get("cancelled") and not cancel:
            raise errors.Cancelled("the rebalance has been cancelled")
        return dict(state)

    def usage(self) -> builtins.list[dict[str, Any]]:
        """Return the disk space and the job time that each user takes, as `chirpdb user usage --json` lists them."""
        return list(self._cluster.call("GET", "/v1/usage")["users"])

    def set(
        self,
        signal: str | Signal,
        *,
        owner: str | None = None,
        project: str | None = None,
        public_from: Instant | date | None = None,
        keep: float | str | timedelta | Quantity | None = None,
    ) -> dict[str, Any]:
        """Change the owner, project or date of all of a signal's versions. Its results follow the change.

        The project "none" makes it public, and the date "never" keeps it private for good.
        `keep` is "forever", or the time from now until expiry: seconds, or as in "90d". As in `drop`, it is for every
        version of NAME, or the one that NAME@VERSION or a Signal means. An expired recording goes to the trash.
        """
        request: dict[str, Any] = {"signal": reference_to(signal), "owner": owner, "project": project}
        request["public_from"] = None if public_from is None else utc_text(public_from)
        if isinstance(keep, str) and keep == "forever":
            request["keep_seconds"] = 0
        elif keep is not None:
            request["keep_seconds"] = seconds_of("keep", keep)
            if not request["keep_seconds"] > 0:
                raise errors.Invalid(f'keep is {keep}: give a positive time, or "forever"')
        return dict(
            self._setting("POST", "/v1/set", request, LASTING._replace(silent=BRIEF.silent), request=_request_id())
        )

    def projects(self) -> dict[str, builtins.list[str]]:
        """Return the members of each project."""
        return {
            project["name"]: project["members"] for project in self._cluster.call("GET", "/v1/projects")["projects"]
        }

    def add_project(self, name: str, members: Sequence[str] = (), *, same: bool = False) -> None:
        """Add a project, whose members may read its private signals. It needs an admin.

        A name that signals have had already is refused, unless `same` says that this is their project.
        """
        project = {"name": name, "members": _names(members)}
        self._setting("POST", "/v1/projects", {**project, "same": True} if same else project)

    def set_project(
        self, name: str, *, members: Sequence[str] | None = None, add: Sequence[str] = (), remove: Sequence[str] = ()
    ) -> builtins.list[str]:
        """Replace a project's members, or add or remove some, and return them all. It needs an admin."""
        change = {"name": name, "members": None if members is None else _names(members)}
        change |= {"add": _names(add), "remove": _names(remove)}
        return list(self._setting("PUT", "/v1/projects", change)["members"])

    def remove_project(self, name: str) -> None:
        """Remove a project. Its signals stay private, to their owners and administrators. It needs an admin."""
        self._setting("DELETE", "/v1/projects", name=name, request=_request_id())

    def found(self) -> dict[str, Any]:
        """Return what `chirpdb catalog found --json` prints: the versions in lost+found. It needs an admin."""
        return dict(self._cluster.call("GET", "/v1/catalog/found"))

    def bring_back(self, found_id: str, *, into: str) -> Signal:
        """Copy a whole version in lost+found to a name that is free. It needs an admin."""
        made = self._as_of_now("POST", "/v1/catalog/found", {"id": found_id, "into": into})
        return self[f"{made['name']}@{made['version']}"]

    def reopen(self) -> None:
        """Let users read each other's signals again, after a restore with loss. It needs an admin."""
        self._cluster.call("POST", "/v1/catalog/reopen")

    def ingest(
        self,
        name: str,
        data: ArrayLike,
        *,
        like: str | Signal | None = None,
        append: bool = False,
        progress: Progress = None,
        **options: Unpack[IngestOptions],
    ) -> Signal:
        """Store an array of (time), (time, channel) or (time, channel, pol).

        int8, int16 and unchanged 2-bit samples are kept as they are, and others become float32 or complex64. A fourth
        axis of 2 holds real and imaginary parts. After a failure, the same call sends only what is missing.
        With `append`, the samples follow those of the latest version, in a new one.

        The kind, band, rate, start, header, DM, gaps and weights are by default those of `like`, or of `data` if
        that is a Signal or the array fetched from one. A part of such an array keeps only the DM and RM removed.

        Without a `project`, the array is private to its owner if you have ever been able to read private samples,
        or if `like` is private. The project "none" makes it public.
        """
        origin = origin_of(data)
        fetched_from, whole = origin.signal, origin.whole
        given_like = self[like] if isinstance(like, str) else like
        appended_to = self[name] if append else None
        # An appended array need agree with the signal only in what both state: see description_of_append.
        model = given_like
        if model is None and whole and (isinstance(data, Signal) or not append):
            model = fetched_from
        source, described = Source(data), {}
        if appended_to is not None:
            described = description(appended_to.info, whole=False)
        if model is not None:
            described = description(model.info, whole=True)
            if options.get("bw_mhz") is not None and rate_follows_band(model.info, source):
                del described["sample_rate_hz"]
            if given_like is None and appended_to is not None and not share_a_clock(appended_to.info, model.info):
                described.pop("start", None)  # the two times can't be compared
        elif fetched_from is not None and appended_to is not None and origin.stretch:
            described = description_of_append(appended_to.info, fetched_from.info, whole)
        elif fetched_from is not None:
            described["dedispersed"] = fetched_from.info.get("dedispersed")
            if fetched_from.kind == "filterbank" and appended_to is None:  # which its weights need
                described["kind"] = fetched_from.kind
        elif (stated := dedispersion_in(data)) is not None:
            described |= {"dedispersed": None, "header": described.get("header", {}) | stated}
            described["header"] |= removals(stated, appended_to)
        if (traced := fetched_from if given_like is None else given_like) is not None:
            described["header"] = described.get("header", {}) | removals(traced.header, appended_to)
        privacy = privacy_of([signal for signal in (given_like, fetched_from) if signal is not None], self._cluster)
        if model is None and whole:
            model = fetched_from
        if (
            model is not None
            and len(model) == source.samples
            and "folded_seconds" in model.info
            and "bins" in described
        ):
            described["folded_seconds"] = model.info["folded_seconds"]
        kind = options.get("kind") or described.get("kind", "voltage")
        inherit(source, data, origin, model, kind, options.get("start"))
        if appended_to is not None and kind == "voltage":
            source = at_two_bits(source, appended_to.info["coding"])
        elif traced is not None and kind == "voltage":
            source = as_recorded(source, origin, traced)
        with reporter(f"ingest {name}", progress) as report:
            request = request_for(name, source, described, options) | privacy | {"append": append}
            return Signal(self._cluster, ingest(self._cluster, request, source, report))

    def ingest_files(self, name: str, *files: str | os.PathLike[str], **options: Any) -> Signal:
        """Store a telescope's files, by running `chirpdb ingest` with its options."""
        made = run_command(self._cluster, "ingest", [name, *files], options)
        return self[f"{made['name']}@{made['version']}"]

    def ingest_stream(self, name: str, chunks: Iterable[Any], **options: Any) -> Signal:
        """Store a recording as it is made, by piping it to `chirpdb ingest` with its options.

        The chunks are bytes or arrays, which together are a file in one of its formats, header first. They wait in
        the command's spool while the cluster is away. With no chunks, it sends what an interrupted call has left.
        If the chunks raise an exception, those before it are stored first.
        Arrays are as private as `ingest` would make them, and a masked one is refused.
        """
        made = pipe_to_ingest(self._cluster, name, chunks, options)
        return self[f"{made['name']}@{made['version']}"]

    def export(self, signal: str | Signal | None, file: str | os.PathLike[str], **options: Any) -> dict[str, Any]:
        """Write a file, by running `chirpdb export` with its options. With `label`, the signal is None."""
        names = [] if signal is None else [reference_to(signal)]
        return dict(run_command(self._cluster, "export", names, options | {"output": file}))

    def plot(self, subject: str | Signal | Job, file: str | os.PathLike[str], **options: Any) -> dict[str, Any]:
        """Draw a signal or a job as a .png or .svg, by running `chirpdb plot` with its options."""
        names, job = ([], subject.id) if isinstance(subject, Job) else ([reference_to(subject)], None)
        return dict(run_command(self._cluster, "plot", names, options | {"output": file, "job": job}))

    def sql(self, statement: str) -> builtins.list[dict[str, Any]]:
        """Run `chirpdb sql`, and return the rows of its last statement. For parameters, use a PostgreSQL driver."""
        return list(run_command(self._cluster, "sql", ["-"], {}, statement) or ())

    def dump(self, signal: str | Signal, file: File, *, progress: Progress = None) -> None:
        """Write a version bit for bit, to a path or a binary file. A new path appears whole or not at all."""
        info = self._describe(signal)
        with reporter(f"dump {info['name']}", progress) as report:
            dump(self._cluster, info, file, report)

    def dump_all(self, files: str | os.PathLike[str], **options: Any) -> dict[str, Any]:
        """Dump each version that some conditions find, by running `chirpdb dump` with its options, such as if_stale."""
        if options.get("near") is not None:
            options["near"] = position_text(options["near"])
        return dict(run_command(self._cluster, "dump", [], options | {"output": files}))

    def load(
        self, file: File, name: str | None = None, *, progress: Progress = None, **options: Unpack[LoadOptions]
    ) -> Signal:
        """Store a dump, whole or not at all, under `name` or else the one that it had. It is as private as it was.

        It keeps its owner if an administrator loads it, and is otherwise the caller's.
        An administrator must give `owner` for another cluster's private dump.
        """
        with reporter(f"load {name or ''}", progress) as report:
            return Signal(self._cluster, load(self._cluster, file, name, options, report))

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
        return self._submit(job_request(op, signal, dm, response, for_source(options, signal, self._describe)))

    def submit_all(
        self,
        op: Op,
        signals: Iterable[str | Signal],
        *,
        dm: DMs | None = None,
        response: str | Signal | None = None,
        progress: Progress = None,
        **options: Unpack[JobOptions],
    ) -> Jobs:
        """Queue a job for each signal, under one label. It waits whenever the queue is full, but not for the jobs.

        In `into`, {} stands for the input's name. An input that is refused does not stop the others: see `Jobs`.
        """
        if isinstance(signals, str | Signal):
            raise TypeError("give a list of signals, or use submit for one")
        dm, options = reusable(dm), cast(JobOptions, {name: reusable(value) for name, value in options.items()})
        made = requests_for(signals, options, lambda one, own: job_request(op, one, dm, response, own), self._describe)
        with reporter(f"submit {op}", progress) as report:
            return submit_all(partial(with_predictors, self._cluster), self._submit, *made, report)

    def remake(self, result: str | Signal, *, key: str | None = None, progress: Progress = None) -> Job:
        """Run the job that made a result again, for a new version, and wait for the commit.

        A repeat with the same `key` gives the same job.
        """
        request = self._cluster.call("GET", "/v1/signal/request", name=reference_to(result))
        return self._submit(request | {"key": key}).wait(progress)

    def _submit(self, request: dict[str, Any]) -> Job:
        request["key"] = request.get("key") or _request_id()  # so that no retry or later call makes two jobs
        request = with_predictor(self._cluster, request)
        if request.get("if_stale"):  # which uses no key, and may replace a result
            return Job(self._cluster, self._setting("POST", "/v1/jobs", request, request=_request_id()))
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
        options = for_source(options, signal, self._describe)
        request = with_predictor(self._cluster, job_request(op, signal, dm, response, options))
        return dict(self._cluster.call("POST", "/v1/explain", request))

    def dedisperse(
        self, signal: str | Signal, dm: DMs | None = None, *, progress: Progress = None, **options: Unpack[JobOptions]
    ) -> Job:
        """Remove dispersion coherently at one DM or several, and wait for the commit."""
        return self.submit("dedisperse", signal, dm=dm, **options).wait(progress)

    def search(self, signal: str | Signal, dm: DMs, *, progress: Progress = None, **options: Unpack[JobOptions]) -> Job:
        """Find single pulses at some DMs, and wait until their table is stored. `result.pulses()` fetches it."""
        return self.submit("search", signal, dm=dm, **options).wait(progress)

    def pulses(self, table: str | Signal) -> Any:
        """Return a search's table as a pandas DataFrame."""
        return self[reference_to(table)].pulses()

    def filter(
        self,
        signal: str | Signal,
        response: str | Signal | None = None,
        dm: DMs | None = None,
        *,
        progress: Progress = None,
        **options: Unpack[JobOptions],
    ) -> Job:
        """Compute ifft(fft(signal) * response), or convolve with `taps`, then remove any DM. Wait for the commit."""
        return self.submit("filter", signal, dm=dm, response=response, **options).wait(progress)

    def fft(self, signal: str | Signal, *, progress: Progress = None, **options: Unpack[JobOptions]) -> Job:
        """Compute numpy.fft.fft along time, and wait for the commit."""
        return self.submit("fft", signal, **options).wait(progress)

    def ifft(self, signal: str | Signal, *, progress: Progress = None, **options: Unpack[JobOptions]) -> Job:
        """Compute numpy.fft.ifft along time, and wait for the commit."""
        return self.submit("ifft", signal, **options).wait(progress)

    def job(self, job_id: str) -> Job:
        return Job(self._cluster, self._cluster.call("GET", job_path(job_id)))

    def jobs(
        self, *, user: str | None = None, label: str | None = None, active: bool = False, limit: int | None = None
    ) -> Jobs:
        """Return jobs, the newest first. Those of a label are your own, unless a user is named."""
        if label == "":
            raise errors.Invalid("the label is empty: leave it out for all jobs")
        user = user or (self.user if label else None)
        reply = self._cluster.call("GET", "/v1/jobs", user=user, label=label, active=active, limit=limit)
        jobs = (Job(self._cluster, info) for info in reply["jobs"])
        if label is None or limit:
            return Jobs(jobs, label)
        return Jobs(jobs, label, lambda: self.jobs(user=user, label=label))
