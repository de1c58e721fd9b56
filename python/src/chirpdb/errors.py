"""One exception for each kind of error that a node reports."""

from typing import Any


class Error(Exception):
    """Any error of ChirpDB. Its text names the cause and the remedy."""

    retry_after = 0.0
    """Seconds after which the node suggests trying again, or 0."""


class Invalid(Error, ValueError):
    """The request is wrong, and will be however often it is sent."""


class NotFound(Error, LookupError):
    """There is no such signal, version, job or credential."""


class Exists(Error):
    """The name is taken."""


class Denied(Error):
    """This user may not do that."""


class Conflict(Error):
    """Something else changed the signal first."""


class Cancelled(Error):
    """The job was cancelled."""


class Overloaded(Error):
    """The cluster has too much to do. Try again later."""


class Unavailable(Error):
    """No node could answer. A change may or may not have been made."""


class Corrupt(Error):
    """A checksum or a self-check failed, and no wrong sample was given."""


class Internal(Error):
    """A fault in ChirpDB."""


_KINDS: dict[str, type[Error]] = {
    "invalid": Invalid,
    "not_found": NotFound,
    "exists": Exists,
    "denied": Denied,
    "conflict": Conflict,
    "cancelled": Cancelled,
    "overloaded": Overloaded,
    "unavailable": Unavailable,
    "corrupt": Corrupt,
}


def from_reply(reply: dict[str, Any]) -> Error:
    """Return the exception for an error as a node sends it."""
    error = _KINDS.get(reply["kind"], Internal)(reply["error"])
    error.retry_after = reply.get("retry_after", 0.0)
    return error
