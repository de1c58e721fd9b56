"""Jobs that are submitted, waited for, cancelled and dropped together."""

import secrets
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from typing import Any, Self

from . import errors
from .job import FILES, Job, JobOptions, reference_to
from .progress import Progress, Report, reporter
from .signal import Signal
from .source import SOURCE, for_source

# How many failures an error lists.
LISTED = 5


class Jobs(list[Job]):
    """A list of jobs, as `Client.submit_all` and `Client.jobs` give."""

    def __init__(
        self, jobs: Iterable[Job] = (), label: str | None = None, list_again: Callable[[], Iterable[Job]] = tuple
    ) -> None:
        super().__init__(jobs)
        self._list_again, self._listed = list_again, len(self)
        self.label = label
        """By which `Client.jobs` finds them again, and `Client.drop_label` removes their results."""
        self.refused: list[tuple[str, errors.Error]] = []
        """The inputs for which no job could be submitted, and why."""
        self.current: list[Job] = []
        """For each input that `if_stale` found to need no job, one that names the results. They are not in the list."""

    def wait(self, progress: Progress = None) -> Self:
        """Return once all are done. If any was refused, failed or was cancelled, raise when the rest have ended."""
        failures = list(self.refused)
        with reporter(f"{len(self)} jobs", progress) as report:
            for done, job in enumerate(self):
                report(done, len(self))
                try:
                    job.wait(False)
                except errors.Error as error:
                    if not job.ended:
                        raise
                    failures.append((job.info["request"]["input"], error))
            report(len(self), len(self))
        _raise_any(failures, len(self) + len(self.refused))
        return self

    def cancel(self) -> Self:
        """Stop those that have not ended: the newest first, so that none starts in the place of another.

        If these are all the jobs of a label, those that have been submitted since are added, and stopped too.
        """
        whole = len(self) == self._listed
        while True:
            for job in _to_cancel(self):
                job.cancel()
            known = {job.id for job in self}
            if not (late := [job for job in _to_cancel(self._list_again() if whole else ()) if job.id not in known]):
                return self
            self[:0] = late

    @property
    def results(self) -> list[Signal]:
        """Every version that the jobs make. It waits for them."""
        return [result for job in self.wait(False) for result in job.results]


def _to_cancel(jobs: Iterable[Job]) -> list[Job]:
    """Return the newest, since a submission stops only when it finds a job cancelled, and then the unfinished."""
    ordered = sorted(jobs, key=lambda job: job.id, reverse=True)
    return ordered[:1] + [job for job in ordered[1:] if not job.ended]


def _raise_any(failures: list[tuple[str, errors.Error]], jobs: int) -> None:
    if failures:
        lines = "".join(f"\n  {name}: {error}" for name, error in failures[:LISTED])
        raise type(failures[0][1])(f"{len(failures)} of {jobs} jobs did not succeed:{lines}")


def requests_for(
    signals: Iterable[str | Signal],
    options: JobOptions,
    request: Callable[[str | Signal, JobOptions], dict[str, Any]],
    describe: Callable[[str], dict[str, Any]],
) -> tuple[list[dict[str, Any]], list[tuple[str, errors.Error]]]:
    """Return each signal's request, and the signals that have no file of their own to make one from."""
    requests: list[dict[str, Any]] = []
    refused: list[tuple[str, errors.Error]] = []
    for signal in signals:
        try:
            own = for_source(options, signal, describe)
        except (errors.Invalid, errors.NotFound) as error:
            refused.append((reference_to(signal), error))
            continue
        try:
            requests.append(request(signal, own))
        except OSError as error:
            if not any(SOURCE in str(options.get(name)) for name in FILES):
                raise
            kind = errors.NotFound if isinstance(error, FileNotFoundError) else errors.Invalid
            refused.append((reference_to(signal), kind(str(error))))
    return requests, refused


def submit_all(
    prepare: Callable[[list[dict[str, Any]]], Iterable[dict[str, Any]]],
    submit: Callable[[dict[str, Any]], Job],
    requests: Sequence[dict[str, Any]],
    refused: list[tuple[str, errors.Error]],
    report: Report,
) -> Jobs:
    """Submit requests that differ only in their inputs and their files, waiting whenever the queue is full."""
    shared = requests[0] if requests else {}
    if len(requests) > 1 and not any(mark in shared.get("into", "{}") for mark in ("{}", SOURCE)):
        raise errors.Invalid(f"every result would be called {shared['into']}: put {{}} in it for the input's name")
    jobs = Jobs(label=shared.get("label") or shared.get("key") or secrets.token_hex(4))
    jobs.refused = refused
    unfinished: deque[Job] = deque()
    keyed = [r | {"label": jobs.label, "key": r.get("key") and f"{r['key']}/{r['input']}"} for r in requests]
    if shared.get("if_stale") and not shared.get("label") and not shared.get("key"):
        keyed = [request | {"label_made_up": True} for request in keyed]
    try:
        for done, request in enumerate(prepare(keyed)):
            report(done, len(requests))
            _submit_one(jobs, unfinished, submit, request)
    except BaseException as error:
        error.add_note(f"the {len(jobs)} jobs submitted go on: use jobs(label={jobs.label!r}).wait() or .cancel()")
        raise
    report(len(requests), len(requests))
    if not jobs and not jobs.current:
        _raise_any(jobs.refused, len(jobs.refused))
    return jobs


def _submit_one(
    jobs: Jobs, unfinished: deque[Job], submit: Callable[[dict[str, Any]], Job], request: dict[str, Any]
) -> None:
    while True:
        try:
            job = submit(request)
        except errors.Unavailable:
            raise
        except errors.Error as error:
            _check_oldest(unfinished)
            if not isinstance(error, errors.Overloaded) or not error.retry_after:
                return jobs.refused.append((request["input"], error))
            time.sleep(error.retry_after)
            _check_oldest(unfinished)  # a short job could end before it was cancelled
            continue
        (jobs.current if job.current else jobs).append(job)
        if job.current or job.info.get("under_way"):  # it is not this submission's to cancel
            return _check_oldest(unfinished)
        # The check follows the submission, so either it sees a cancellation or the canceller's last look sees the job.
        try:
            _check_oldest(unfinished)
        except errors.Cancelled:
            job.cancel()
            raise
        return None if _was_cancelled(job) else unfinished.append(job)  # or it is an earlier submission's


def _was_cancelled(job: Job) -> bool:
    return job.state == "cancelled" or "cancelled_late" in job.info


def _check_oldest(unfinished: deque[Job]) -> None:
    """Whoever cancels a whole label reaches its oldest job, but may never catch up with the newest.

    The last stays though it has ended, since a cancellation that comes later is seen only as its mark.
    """
    while unfinished and unfinished[0].refresh().ended:
        if _was_cancelled(oldest := unfinished[0]):
            raise errors.Cancelled(f"job {oldest.id} has been cancelled, so no more are submitted")
        if len(unfinished) == 1:
            break
        unfinished.popleft()
