"""Carries a dump between a file and the cluster, which makes it and checks it. docs/dumps.md defines the stream."""

import errno
import io
import itertools
import json
import os
import secrets
import zlib
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from queue import SimpleQueue
from threading import Semaphore
from typing import Any, BinaryIO, TypedDict

from . import errors
from .cluster import BRIEF, LASTING, READING, Cluster, with_query
from .hold import holding
from .pace import Pace
from .parallel import Outcomes, Workers, in_parallel
from .progress import Report

File = str | os.PathLike[str] | BinaryIO

MAGIC = b"CHIRPDB DUMP "
FORMAT = b"1"
MAX_LINE = 16 << 20
MAX_PIECE = 1 << 30
# As many parts or pieces are in flight as fit in MEMORY, but at least two.
MEMORY = 256 << 20
MOST_READS, MOST_WRITES = 8, 32
STDOUT = 1


class LoadOptions(TypedDict, total=False):
    owner: str  # another than the caller needs an administrator
    distributed_by: str
    on_segments: Sequence[int]
    mirrors: str


def _width(size: int, most: int) -> int:
    return max(2, min(most, MEMORY // max(1, size)))


def _sync(descriptor: int) -> None:
    """Report writes that failed. A pipe, a tape or a network share's directory can't be synced, and need not be."""
    try:
        os.fsync(descriptor)
    except OSError as error:
        if error.errno not in (errno.EINVAL, errno.ENOTSUP):
            raise


def _flush(out: BinaryIO) -> None:
    out.flush()
    with suppress(AttributeError, io.UnsupportedOperation):  # it is not a file of the system's
        _sync(out.fileno())


def _in_place(path: Path) -> BinaryIO | None:
    """Open what a dump must not replace: a pipe, a device, or a file that a path such as /dev/fd/3 leads to."""
    if not path.exists():
        return None
    with suppress(OSError):
        if os.path.samestat(path.stat(), os.fstat(STDOUT)):
            return open(os.dup(STDOUT), "wb")
    if not path.is_file():
        return path.open("wb")
    while path.is_symlink():
        directory = path.parent.resolve()
        if directory == Path("/dev/fd").resolve():
            return open(os.dup(int(path.name)), "wb")  # which shares its place in the file, as when a shell appends
        if directory.is_relative_to("/proc") and directory.name == "fd":
            return path.open("ab")
        path = path.parent / path.readlink()
    return None


@contextmanager
def _writing(file: File) -> Iterator[BinaryIO]:
    if not isinstance(file, str | os.PathLike):
        yield file
        return
    path = Path(file)
    if device := _in_place(path):
        with device:
            yield device
        return
    path = path.resolve()
    pending = path.with_name(f".{path.name}.{secrets.token_hex(4)}")
    try:
        with pending.open("xb") as out:
            yield out
        pending.replace(path)
    finally:
        pending.unlink(missing_ok=True)
    with suppress(PermissionError):  # a drop box can't be opened
        directory = os.open(path.parent, os.O_RDONLY)
        try:
            _sync(directory)
        finally:
            os.close(directory)


def _write(out: BinaryIO, data: bytes | bytearray) -> None:
    """An unbuffered file may take only a part. Long writes take fresh huge pages, which can be slow to get."""
    rest = memoryview(data)
    while part := rest[: 1 << 20]:
        taken: int | None = out.write(part)
        if taken is None and not isinstance(out, io.RawIOBase):  # a plain writer, which counts nothing
            taken = len(part)
        if not taken:
            raise BlockingIOError(errno.EAGAIN, "the file took none of the dump: give one that waits for room")
        rest = rest[taken:]


def dump(cluster: Cluster, info: dict[str, Any], file: File, report: Report) -> None:
    ref = f"{info['name']}@{info['version']}"
    nodes = itertools.cycle(cluster.nodes)
    turn = Semaphore()  # more receivers at once would only fight over the interpreter's lock
    pace, download = Pace(cluster.answering), cluster.connections.download
    coming: deque[tuple[int, Outcomes[bytearray]]] = deque()

    def fetch(node: int, start: int, end: int) -> bytearray:
        path = with_query("/v1/dump/part", {"name": ref, "held": "true", "from": start, "to": end})
        return cluster.paced(pace, READING, node, end - start, lambda at, check: download(at, path, turn, check))

    def write_until(out: BinaryIO, left: int) -> None:
        while len(coming) > left:
            end, part = coming.popleft()
            _write(out, part.get()())
            report(end, info["bytes"])

    with holding(cluster, ref), _writing(file) as out, Workers(MOST_READS) as workers:
        start = 0
        while start == 0 or start < info["bytes"]:
            page = cluster.call(
                "GET", with_query("/v1/dump", {"name": ref, "held": "true", "from": start}), None, READING
            )
            _write(out, page.get("head", "").encode())
            info = info | {"bytes": page["bytes"]}  # an ingest may have ended since
            for end in page["ends"]:
                write_until(out, _width(end - start, MOST_READS) - 1)
                coming.append((end, SimpleQueue()))
                workers.submit(partial(fetch, next(nodes), start, end), coming[-1][1])
                start = end
        write_until(out, 0)
        _flush(out)


def _refusal(what: str) -> errors.Invalid:
    return errors.Invalid(f"the dump is {what}, so none of it is stored: load another copy")


def _line(source: BinaryIO, *keys: str) -> tuple[bytes, Any]:
    """Return a line, and the number that some keys lead to in its JSON."""
    line = source.readline(MAX_LINE)
    if not line.endswith(b"\n"):
        raise _refusal("cut short" if len(line) < MAX_LINE else "damaged (a line has no end)")
    checksum, _, text = line[:-1].partition(b" ")
    if checksum != b"%08x" % zlib.crc32(text):
        raise _refusal("damaged (a line does not match its checksum)")
    with suppress(ValueError, LookupError, TypeError):
        value = json.loads(text)
        for key in keys:
            value = value[key]
        if isinstance(value, int) and value > 0:
            return line, value
    raise _refusal(f"damaged (a line gives no {keys[-1]})")


def _pieces(source: BinaryIO, left: int) -> Iterator[list[bytes]]:
    """Yield each piece's line and samples."""
    while left > 0:
        line, size = _line(source, "size")
        if size > MAX_PIECE:
            raise _refusal(f"damaged (a piece has {size} bytes)")
        piece, left = [line], left - size
        while size:
            piece.append(source.read(size))
            if not piece[-1]:
                raise _refusal("cut short")
            size -= len(piece[-1])
        yield piece
    while padding := source.read(1 << 16):
        if padding.strip(b"\0"):
            raise _refusal("followed by something else")


def load(cluster: Cluster, file: File, name: str | None, options: LoadOptions, report: Report) -> dict[str, Any]:
    if unknown := options.keys() - LoadOptions.__annotations__.keys():
        raise TypeError(f"load() takes no {', '.join(sorted(unknown))}")
    query = {**options, "name": name, "on_segments": ",".join(map(str, options.get("on_segments", ())))}
    with open(file, "rb") if isinstance(file, str | os.PathLike) else nullcontext(file) as source:
        first = source.readline(64)
        if not first.startswith(MAGIC):
            raise errors.Invalid(f"this is not a dump, which starts with {MAGIC.decode().strip()!r}")
        if first != MAGIC + FORMAT + b"\n":
            raise errors.Invalid(f"the dump starts with {first!r}, and this client reads format 1: upgrade it")
        head, total = _line(source, "signal", "bytes")
        path = with_query("/v1/load", query)
        begun = cluster.retry(
            BRIEF, None, lambda address: cluster.connections.call(address, "POST", path, [first, head])
        )
        try:
            _send(cluster, begun, _pieces(source, total), total, report)
            return dict(cluster.call("POST", "/v1/load/finish", None, LASTING, load=begun["load"]))
        except BaseException:
            with suppress(errors.Error):  # the cluster gives up an idle load by itself
                cluster.call("DELETE", "/v1/load", load=begun["load"])
            raise


def _send(cluster: Cluster, begun: dict[str, Any], pieces: Iterator[list[bytes]], total: int, report: Report) -> None:
    sent, pace = 0, Pace(cluster.answering)

    def send(item: tuple[int, list[bytes]]) -> None:
        index, piece = item
        best = begun["route"][index % len(begun["route"])]
        cluster.deliver(pace, best, "/v1/load/piece", piece, load=begun["load"], index=index)

    def done(item: tuple[int, list[bytes]]) -> None:
        nonlocal sent
        sent += sum(map(len, item[1][1:]))
        report(sent, total)

    # Each run of pieces of about one size has as many in flight as suits that size.
    def width(item: tuple[int, list[bytes]]) -> int:
        return _width(1 << (sum(map(len, item[1][1:])) - 1).bit_length(), MOST_WRITES)

    for fitting, run in itertools.groupby(enumerate(pieces), width):
        in_parallel(send, run, fitting, done)
