"""HTTPS connections to single nodes, which tell a busy node from a dead one."""

import http.client
import json
import os
import socket
import ssl
from collections import defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

from . import errors

# A node that has been silent this many seconds is asked, on another connection, whether it lives.
QUIET = 2.0
# Every node's certificate has this name, whatever address it is reached by.
SERVER_NAME = "node.chirpdb"


class Unreachable(errors.Unavailable):
    """The node gave no answer at all."""


class _PatientSocket(ssl.SSLSocket):
    """A socket that outwaits its timeout for as long as the node lives: calls have no time limit."""

    lives: Callable[[], bool]

    def read(self, *args: Any) -> Any:
        while True:
            try:
                return super().read(*args)
            except TimeoutError:
                if not self.lives():
                    raise

    def send(self, *args: Any) -> int:
        while True:
            try:
                return super().send(*args)
            except TimeoutError:
                if not self.lives():
                    raise


class _Connection(http.client.HTTPConnection):
    def __init__(self, address: str, tls: ssl.SSLContext, lives: Callable[[], bool]) -> None:
        super().__init__(address, timeout=QUIET)
        self._tls, self._lives = tls, lives

    def connect(self) -> None:
        super().connect()
        plain: socket.socket = self.sock
        self.sock = self._tls.wrap_socket(plain, server_hostname=SERVER_NAME)
        self.sock.lives = self._lives  # type: ignore[attr-defined]


class Connections:
    """One user's connections. It is safe to share between threads, and across a fork."""

    def __init__(self, credentials: Path) -> None:
        self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls.minimum_version = ssl.TLSVersion.TLSv1_3
        self._tls.sslsocket_class = _PatientSocket
        self._tls.load_verify_locations(credentials / "ca.pem")
        self._tls.load_cert_chain(credentials / "user.pem", credentials / "user.key")
        # By process too: a forked child that used its parent's connection would take the parent's replies.
        self._idle: defaultdict[tuple[int, str], deque[_Connection]] = defaultdict(deque)

    def close(self) -> None:
        """Close the connections that are not in use."""
        idle, self._idle = self._idle, defaultdict(deque)
        for connections in list(idle.values()):
            for connection in list(connections):
                connection.close()

    @contextmanager
    def request(
        self, address: str, method: str, path: str, body: Sequence[bytes | memoryview] = ()
    ) -> Iterator[http.client.HTTPResponse]:
        """Yield a successful reply, which must be read to its end."""
        idle = self._idle[os.getpid(), address]
        try:
            connection = idle.pop()
        except IndexError:
            connection = _Connection(address, self._tls, lambda: self._lives(address))
        try:
            connection.request(method, path, body, {"Content-Length": str(sum(map(len, body)))})
            with connection.getresponse() as reply:
                failure = None if reply.status == http.client.OK else _failure(address, reply)
                if failure is None:
                    yield reply
        except BaseException as cause:
            connection.close()
            if not isinstance(cause, OSError | http.client.HTTPException):
                raise
            idle.clear()  # whatever broke this one has broken them too
            raise Unreachable(f"{address}: {cause or type(cause).__name__}") from cause
        idle.append(connection)
        if failure is not None:
            raise failure

    def _lives(self, address: str) -> bool:
        with closing(_Connection(address, self._tls, lambda: False)) as probe:
            try:
                probe.request("GET", "/v1/health")
                return probe.getresponse().status != http.client.SERVICE_UNAVAILABLE
            except (OSError, http.client.HTTPException):
                return False


def _failure(address: str, reply: http.client.HTTPResponse) -> errors.Error:
    try:
        return errors.from_reply(json.loads(reply.read()))
    except (ValueError, KeyError):
        return errors.Unavailable(f"{address} answered {reply.status} {reply.reason}")
