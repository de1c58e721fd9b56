"""HTTPS connections to single nodes, which tell a busy node from a dead one."""

import http.client
import itertools
import json
import os
import selectors
import socket
import ssl
import struct
import sys
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from queue import Empty, SimpleQueue
from threading import RLock, Semaphore
from typing import Any, cast

from . import __version__, errors, founding, hedge, threads

# A node that has been silent this many seconds is asked, on another connection, whether it lives.
QUIET = 2.0
# A connection is dead once the node's machine has acknowledged nothing for this many seconds, as when a firewall has
# forgotten it. TCP_USER_TIMEOUT won't do for that: it also ends one whose node is too busy to read.
STALLED = 20
# A reply that takes longer than this many seconds is waiting for the network, and needs no turn at the interpreter.
LONGEST_TURN = 0.25
# Every node's certificate has this name, whatever address it is reached by.
SERVER_NAME = "node.chirpdb"
WITHDRAWN_PATH = "/v1/withdrawn"

_STALL_OPTIONS = {
    "TCP_KEEPIDLE": STALLED // 4,
    "TCP_KEEPALIVE": STALLED // 4,  # macOS's name for the same
    "TCP_KEEPINTVL": STALLED // 4,
    "TCP_KEEPCNT": 3,
}
# Of Linux's tcp_info: the segments in flight, the milliseconds since an acknowledgement, and the receiver's window.
_TCP_INFO = struct.Struct("24x I 28x I 168x I")

# A child would wait for ever for any of OpenSSL's locks that another thread held at the fork. So forks wait for this.
_between_forks = RLock()
os.register_at_fork(
    before=_between_forks.acquire, after_in_parent=_between_forks.release, after_in_child=_between_forks.release
)

# For a node's number, the first generation of its certificates that is still good.
Withdrawn = dict[str, int]
# The parts of what a request sends.
Body = Sequence[bytes | memoryview]
# Called every few seconds of a request at least. It may raise, to give the request up.
Check = Callable[[], None] | None
# Called at each look during a silence, with its seconds. It may raise, to leave for another node.
OnSilence = Callable[[float], None] | None


class Unreachable(errors.Unavailable):
    """The node gave no answer at all."""


class Late(Unreachable):
    """The node has fallen silent while another answers, so the call has left it."""


class _PatientSocket(ssl.SSLSocket):
    """A socket that outwaits its timeout for as long as the node lives: calls have no time limit."""

    lives: Callable[[], bool]
    # Called before each try to send or to read.
    check: Check = None
    _on_silence: OnSilence = None

    def watch(self, on_silence: OnSilence) -> None:
        """Prepare for a call, which looks much more often if it may leave."""
        if bool(on_silence) != bool(self._on_silence):
            self.settimeout(hedge.LOOK if on_silence else QUIET)
        self._on_silence = on_silence

    def _is_final(self, silence: TimeoutError, looks: int) -> bool:
        """Judge a timeout, which so many others have just preceded.

        One with an errno is the kernel's, whose probes of an idle connection have gone unanswered.
        """
        if self._on_silence and not silence.errno:
            self._on_silence((looks + 1) * hedge.LOOK)
            if (looks + 1) % round(QUIET / hedge.LOOK):
                return False
        return bool(silence.errno) or self._unacknowledged() or not self.lives()

    def _unacknowledged(self) -> bool:
        """Report whether bytes for which the node had room have long gone unanswered."""
        if sys.platform != "linux":
            return False
        info = self.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        in_flight, milliseconds, window = _TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\xff"))
        return bool(in_flight and window and milliseconds > STALLED * 1000)

    def read(self, *args: Any) -> Any:
        for looks in itertools.count():
            if self.check:
                self.check()
            try:
                return super().read(*args)
            except TimeoutError as silence:
                if self._is_final(silence, looks):
                    raise

    def fill(self, into: memoryview) -> None:
        """Read straight from TLS. It gives only 16 KiB a call, so the layers of a file object would be dear."""
        read, at, size, looks = super().read, 0, len(into), 0
        while at < size:
            if self.check:
                self.check()
            try:
                count = read(size - at, into[at:])
            except TimeoutError as silence:
                if self._is_final(silence, looks):
                    raise
                looks += 1
                continue
            if not count:
                raise http.client.IncompleteRead(b"", size - at)
            at, looks = at + count, 0  # type: ignore[operator]

    def send(self, *args: Any) -> Any:
        for looks in itertools.count():
            if self.check:
                self.check()
            try:
                return super().send(*args)
            except TimeoutError as silence:
                if self._is_final(silence, looks):
                    raise


def _shake_hands(sock: ssl.SSLSocket) -> None:
    """Do a handshake in steps, so that a fork never waits for the network."""
    deadline = time.monotonic() + QUIET
    sock.setblocking(False)
    with selectors.PollSelector() as waiting:
        waiting.register(sock, selectors.EVENT_READ)
        while True:
            try:
                with _between_forks:
                    sock.do_handshake()
                break
            except ssl.SSLWantReadError:
                waiting.modify(sock, selectors.EVENT_READ)
            except ssl.SSLWantWriteError:
                waiting.modify(sock, selectors.EVENT_WRITE)
            if not waiting.select(deadline - time.monotonic()):
                raise TimeoutError("the handshake timed out")
    sock.settimeout(QUIET)


class _Connection(http.client.HTTPConnection):
    def __init__(self, address: str, tls: ssl.SSLContext, withdrawn: Withdrawn, lives: Callable[[], bool]) -> None:
        super().__init__(address, timeout=QUIET)
        self._tls, self._withdrawn, self._lives = tls, withdrawn, lives

    def connect(self) -> None:
        super().connect()
        plain: socket.socket = self.sock
        plain.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in _STALL_OPTIONS.items():
            if hasattr(socket, option):  # no system has them all
                plain.setsockopt(socket.IPPROTO_TCP, getattr(socket, option), value)
        with _between_forks:
            self.sock = self._tls.wrap_socket(plain, server_hostname=SERVER_NAME, do_handshake_on_connect=False)
        _shake_hands(self.sock)
        self.sock.lives = self._lives  # type: ignore[attr-defined]
        with _between_forks:
            subject = dict(field for (field,) in cast(Any, self.sock.getpeercert())["subject"])
        self._certified = subject["commonName"].removesuffix("." + SERVER_NAME), int(subject.get("serialNumber", 0))
        self.admit()

    def admit(self) -> None:
        """Refuse a withdrawn certificate. The list can grow while a connection is kept."""
        node, generation = self._certified
        if generation < self._withdrawn.get(node, 0):
            raise ssl.SSLCertVerificationError(f"it has a certificate of node {node} that has been withdrawn")


class Connections:
    """One user's connections. It is safe to share between threads, and across a fork."""

    def __init__(self, credentials: Path, cluster: str, withdrawn: Withdrawn) -> None:
        self._founding = founding.Founding(credentials / f"origin-{cluster}")
        self._withdrawn = withdrawn
        with _between_forks:
            self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            self._tls.minimum_version = ssl.TLSVersion.TLSv1_3
            self._tls.sslsocket_class = _PatientSocket
            self._tls.load_verify_locations(credentials / "ca.pem")
            self._tls.load_cert_chain(credentials / "user.pem", credentials / "user.key")
        # By process too: a forked child that used its parent's connection would take the parent's replies.
        self._idle: defaultdict[tuple[int, str], deque[_Connection]] = defaultdict(deque)
        # The nodes that are down, slow or flapping, by the latest reply.
        self.unsound: frozenset[int] = frozenset()
        self.hedges = hedge.Hedges(self._ping)

    def close(self) -> None:
        """Close the connections that are not in use."""
        idle, self._idle = self._idle, defaultdict(deque)
        for connections in list(idle.values()):
            for connection in list(connections):
                connection.close()

    def call(self, address: str, method: str, path: str, body: Body, check: Check = None) -> Any:
        """Return a reply's JSON."""
        with self._request(address, method, path, body, check=check) as (reply, _):
            return json.loads(reply.read())

    def fetch(
        self, address: str, path: str, into: memoryview, turn: Semaphore, check: Check
    ) -> http.client.HTTPMessage:
        """Fill a buffer with a reply's body, and return its headers. Only the receiving waits for a turn."""
        with self._request(address, "GET", path, (), check=check) as (reply, stream):
            if reply.length != len(into):
                raise errors.Conflict(f"{path} gives {reply.length} bytes, not {len(into)}: open the signal again")
            _receive(reply, stream, into, turn, check)
            return reply.headers

    def download(self, address: str, path: str, turn: Semaphore, check: Check) -> bytearray:
        """Return a reply's body, of whatever length it has."""
        with self._request(address, "GET", path, (), check=check) as (reply, stream):
            body = bytearray(reply.length or 0)
            _receive(reply, stream, memoryview(body), turn, check)
            return body

    def hold(self, address: str, path: str) -> socket.socket:
        """Begin a call that lasts until its connection is closed."""
        with self._request(address, "GET", path, (), keep=False) as (_, stream):
            return stream

    @contextmanager
    def _request(
        self,
        address: str,
        method: str,
        path: str,
        body: Body,
        keep: bool = True,
        check: Check = None,
    ) -> Iterator[tuple[http.client.HTTPResponse, _PatientSocket]]:
        """Yield a successful reply, which must be read to its end, and its socket.

        Without `keep`, the reply may be left unread, and the caller must close the socket.
        """
        idle = self._idle[os.getpid(), address]
        on_silence = None
        if path != WITHDRAWN_PATH and self.hedges.covers(method, path):
            on_silence = partial(self._leave_if_late, address)
        connection = None
        try:
            connection = self._connection(address, idle, on_silence)
            connection.admit()
            stream = cast(_PatientSocket, connection.sock)
            stream.check = check
            stream.watch(on_silence)
            headers = {"Content-Length": str(sum(map(len, body))), founding.HEADER: self._founding.known}
            headers["Chirpdb-Release"] = __version__  # so that later nodes can refuse this package if it is too old
            # A node that refuses a batch hangs up without reading it all, but has said why.
            with suppress(ConnectionError, ssl.SSLEOFError):
                connection.request(method, path, body, headers)
            with connection.getresponse() as reply:
                failure = None if reply.status == http.client.OK else _failure(address, reply)
                if failure is None:
                    self._founding.note(reply.getheader(founding.HEADER, ""))
                    if path != WITHDRAWN_PATH:  # which a node answers without the catalog
                        self.unsound = frozenset(json.loads(reply.getheader("Chirpdb-Avoid", "[]")))
                    yield reply, stream
        except BaseException as cause:
            if connection:
                connection.close()
            if not isinstance(cause, OSError | http.client.HTTPException):
                raise
            idle.clear()  # whatever broke this one has broken them too
            self._forget_failure()
            raise Unreachable(f"{address}: {str(cause) or type(cause).__name__}") from cause
        if keep or failure is not None:
            idle.append(connection)
        if failure is not None:
            raise failure

    def _connection(self, address: str, idle: deque[_Connection], on_silence: OnSilence) -> _Connection:
        """Take an idle connection, or make one. If the call leaves meanwhile, the handshake serves a later one."""
        failures: SimpleQueue[Exception | None] = SimpleQueue()

        def connect() -> None:
            connection = _Connection(address, self._tls, self._withdrawn, lambda: self._lives(address))
            try:
                connection.connect()
            except Exception as failure:
                connection.close()
                failures.put(failure)
            else:
                idle.append(connection)
                failures.put(None)

        while True:
            with suppress(IndexError):
                if (connection := idle.pop()).sock is not None:
                    return connection
                continue  # the node had closed it
            threads.start(connect)
            for looks in itertools.count(1):
                with suppress(Empty):
                    if failure := failures.get(timeout=hedge.LOOK):
                        raise failure
                    break
                if on_silence:
                    on_silence(looks * hedge.LOOK)

    def _leave_if_late(self, address: str, silent: float) -> None:
        if self.hedges.is_due(address, silent):
            raise Late(f"{address}: it has stopped answering")

    def _ping(self, address: str) -> None:
        with self._request(address, "GET", WITHDRAWN_PATH, ()) as (reply, _):
            reply.read()

    def _forget_failure(self) -> None:
        """Empty this thread's queue of OpenSSL errors, as making any TLS object does.

        Python leaves a failed write there, and would report it again from every sound connection.
        """
        with _between_forks:
            self._tls.wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO(), server_hostname=SERVER_NAME)

    def _lives(self, address: str) -> bool:
        """Ask for something that needs no catalog. A node that is waiting for that will soon say so itself."""
        with closing(_Connection(address, self._tls, self._withdrawn, lambda: False)) as probe:
            try:
                probe.request("GET", WITHDRAWN_PATH)
                return probe.getresponse().status == http.client.OK
            except (OSError, http.client.HTTPException):
                return False


def _receive(
    reply: http.client.HTTPResponse, stream: _PatientSocket, into: memoryview, turn: Semaphore, check: Check
) -> None:
    """Read a body. If it comes slowly it gives up its turn, so that the others go on and can be compared with it."""
    head = reply.read(len(reply.peek()))  # all that was buffered with the headers
    into[: len(head)] = head
    with ExitStack() as held:
        held.enter_context(turn)
        turn_ends = time.monotonic() + LONGEST_TURN

        def check_if_slow() -> None:
            if time.monotonic() > turn_ends:
                held.close()
                if check:
                    check()

        stream.check = check_if_slow
        stream.fill(into[len(head) :])


def _failure(address: str, reply: http.client.HTTPResponse) -> errors.Error:
    try:
        return errors.from_reply(json.loads(reply.read()))
    except (ValueError, KeyError):
        return errors.Unavailable(f"{address} answered {reply.status} {reply.reason}")
