"""Running the chirpdb command, which alone has the file formats, the figures and a client of SQL."""

import contextlib
import json
import os
import subprocess
import threading
import warnings
import weakref
from collections.abc import Iterable, Iterator, Mapping, Sequence
from subprocess import PIPE
from typing import IO, Any

import numpy as np

from . import errors, units
from .cluster import Cluster
from .origin import origin_of, privacy_of

# The options that the command spells otherwise.
FLAGS = {"freq_mhz": "freq", "bw_mhz": "bw", "sample_rate_hz": "sample-rate", "from_": "from"}

# A stream that begins with more bytes than these is a file's, and otherwise may be a header and some arrays.
HEADER_BYTES = 64 << 10

# A command ends only when every copy of its input's pipe is closed. So a process that forks must not leave one to its
# child, and must not fork while it has the command's own ends of the pipes open.
_inputs: weakref.WeakSet[IO[bytes]] = weakref.WeakSet()
_starting = threading.Lock()


def _let_go_of_inputs() -> None:
    """In a child, make each pipe's descriptor lead nowhere. Closing it would let its file close another's later."""
    _starting.release()
    for pipe in list(_inputs):
        if not pipe.closed:
            nowhere = os.open(os.devnull, os.O_WRONLY)
            os.dup2(nowhere, pipe.fileno(), inheritable=False)
            os.close(nowhere)


os.register_at_fork(before=_starting.acquire, after_in_parent=_starting.release, after_in_child=_let_go_of_inputs)


def run_command(
    cluster: Cluster, verb: str, arguments: Sequence[Any], options: Mapping[str, Any], text: str = ""
) -> Any:
    """Return the last thing that a command prints with --json, given `text` as its input. Its notes become warnings."""
    with _start(cluster, verb, arguments, options) as command:
        try:
            printed, said = command.communicate(text.encode(errors="replace"))
        except BaseException:
            command.kill()
            raise
    lines = said.decode(errors="replace").splitlines()
    for line in lines:
        _warn_of_note(line)
    return _outcome(verb, command.returncode, printed, lines)


def pipe_to_ingest(cluster: Cluster, name: str, chunks: Iterable[Any], options: Mapping[str, Any]) -> Any:
    """Write some buffers to `chirpdb ingest`, which spools them. Its notes become warnings as they come."""
    lines: list[str] = []
    chunks, has_arrays = _with_arrays(chunks)
    options = {**options, "unknown_origin": has_arrays or None}
    with _start(cluster, "ingest", [name, "-"], options, group=0) as command:  # so that Ctrl-C reaches it once
        assert command.stdin
        assert command.stdout

        def listen() -> None:
            for line in command.stderr or ():
                lines.append(line.decode(errors="replace").rstrip("\n"))
                with contextlib.suppress(Warning):  # one that is raised would leave the command unheard
                    _warn_of_note(lines[-1])

        listener = threading.Thread(target=listen, daemon=True)
        listener.start()
        try:
            failure = _feed(command.stdin, _vetted(chunks, cluster, options))
            printed = command.stdout.read()
            command.wait()
        except BaseException as interruption:
            command.terminate()  # which keeps the spool
            listener.join()
            interruption.add_note("\n".join(lines))
            raise
        listener.join()
    try:
        return _outcome("ingest", command.returncode, printed, lines)
    finally:
        if failure:
            raise failure


def _with_arrays(chunks: Iterable[Any]) -> tuple[Iterator[Any], bool]:
    """Return the chunks, and whether an array comes before there are more bytes than a header has."""
    rest, size = iter(chunks), 0
    first: list[Any] = []
    failure = None
    try:
        while size <= HEADER_BYTES and not any(isinstance(chunk, np.ndarray) for chunk in first[-1:]):
            chunk = next(rest)
            first.append(chunk if isinstance(chunk, np.ndarray) else bytes(memoryview(chunk)))  # it may be reused
            size += len(first[-1])
    except StopIteration:
        pass
    except Exception as error:
        failure = error

    def again() -> Iterator[Any]:
        yield from first
        if failure:
            raise failure
        yield from rest

    return again(), any(isinstance(chunk, np.ndarray) for chunk in first[-1:])


def _vetted(chunks: Iterable[Any], cluster: Cluster, options: Mapping[str, Any]) -> Iterator[Any]:
    """Yield the chunks, and refuse one that `Client.ingest` would refuse, or would keep more private."""
    public = set()
    for chunk in chunks:
        if np.ma.is_masked(chunk):
            raise errors.Invalid("a chunk has masked values: say what they are, as with chunk.filled(0)")
        if isinstance(chunk, np.ndarray) and not options["unknown_origin"] and options.get("project") is None:
            raise errors.Invalid("an array may have private samples, and these chunks began as a file: give project=")
        source = origin_of(chunk).signal if isinstance(chunk, np.ndarray) else None
        if source is not None and options.get("project") is None and (source._cluster.id, source.ref) not in public:
            if privacy_of([source], cluster).get("private_origin"):
                raise errors.Invalid(f"a chunk is from {source.ref}, private in another cluster: give project=")
            public.add((source._cluster.id, source.ref))
        yield chunk


def _feed(pipe: IO[bytes], chunks: Iterable[Any]) -> Exception | None:
    """Write to a pipe and close it. Return what the chunks raised, since those before it must still be stored."""
    failure = None
    try:
        for chunk in chunks:
            data = np.ascontiguousarray(chunk).data if isinstance(chunk, np.ndarray) else chunk
            try:
                pipe.write(data)
                pipe.flush()
            except BrokenPipeError:  # the command says why
                break
    except Exception as error:
        failure = error
    with contextlib.suppress(BrokenPipeError):
        pipe.close()
    return failure


def _start(
    cluster: Cluster, verb: str, arguments: Sequence[Any], options: Mapping[str, Any], group: int | None = None
) -> subprocess.Popen[bytes]:
    directory, via = cluster.arguments
    flags = [
        flag for item in units.given({**options, "cluster": directory, "via": via}).items() for flag in _flags(*item)
    ]
    command = [os.environ.get("CHIRPDB_COMMAND", "chirpdb"), verb, "--json", *flags, "--", *arguments]
    try:
        with _starting:
            started = subprocess.Popen(command, stdin=PIPE, stdout=PIPE, stderr=PIPE, process_group=group)
            assert started.stdin
            _inputs.add(started.stdin)
        return started
    except FileNotFoundError:
        raise errors.NotFound(
            f"{verb} needs the command {command[0]}: put it on the PATH, or set CHIRPDB_COMMAND to its path"
        ) from None


def _warn_of_note(line: str) -> None:
    if line.startswith("note: "):
        warnings.warn(line.removeprefix("note: "), stacklevel=4)


def _outcome(verb: str, status: int, output: bytes, said: list[str]) -> Any:
    text, printed, end = output.decode(errors="replace"), None, -1
    while end + 1 < len(text):  # each value ends its line
        printed, end = json.JSONDecoder().raw_decode(text, end + 1)
    for line in said:
        if status and line.startswith('{"kind":'):  # a failure that follows a report
            printed = json.loads(line)
    if status == 0:
        return printed
    if isinstance(printed, dict) and "error" in printed:
        raise errors.from_reply(printed)
    raise errors.Internal(f"{verb} ended with status {status}: {' '.join(said[-3:])}")


def _flags(option: str, value: Any) -> list[str]:
    if isinstance(value, Mapping):
        texts = ['"' + f"{key}={item}".replace('"', '""') + '"' for key, item in units.header_texts(value).items()]
    elif np.iterable(value) and not isinstance(value, str):
        texts = [(":" if option == "band" else ",").join(map(str, value))]
    else:
        texts = [units.utc_text(value)]
    return [f"--{FLAGS.get(option, option.replace('_', '-'))}={text}" for text in texts]
