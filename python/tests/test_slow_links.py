"""A transfer leaves a node whose link is slow, but not when the slow link is the client's own."""

import contextlib
import io
import json
import shutil
import socket
import threading
import time
from types import SimpleNamespace

import pytest
from numpy.testing import assert_array_equal

import chirpdb
from chirpdb import hedge, pace


class Link:
    """Relays whose connections share so many bytes a second towards the nodes, or else in their replies."""

    def __init__(self, rate, replies=False):
        self.rate, self.replies, self.carried, self.listeners = rate, replies, 0, []
        self.turn = threading.Lock()

    def to(self, address):
        listener = socket.create_server(("127.0.0.1", 0))
        self.listeners.append(listener)
        threading.Thread(target=self.accept, args=(listener, address), daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def accept(self, listener, address):
        host, port = address.split(":")
        with contextlib.suppress(OSError), listener:
            while True:
                near, far = listener.accept()[0], socket.create_connection((host, int(port)))
                for ends in (near, far, not self.replies), (far, near, self.replies):
                    threading.Thread(target=self.relay, args=ends, daemon=True).start()

    def relay(self, source, sink, slowly):
        with contextlib.suppress(OSError), source:
            while data := source.recv(4096):
                if slowly:
                    with self.turn:
                        self.carried += len(data)
                        time.sleep(len(data) / self.rate)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def close(self):
        self.rate = float("inf")
        for listener in self.listeners:
            listener.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def connect_over(cluster, tmp_path):
    """Connect with some nodes behind one link."""
    with contextlib.ExitStack() as stack:

        def connect(link, nodes):
            stack.callback(link.close)
            copy = shutil.copytree(cluster.directory / "users" / "admin", tmp_path / "admin")
            settings = json.loads((copy / "client.json").read_text())
            for node in nodes:
                settings["nodes"][node] = link.to(settings["nodes"][node])
            (copy / "client.json").write_text(json.dumps(settings))
            return stack.enter_context(chirpdb.connect(copy, via=[0, 1, 2]))

        yield connect


@pytest.fixture
def no_node_is_silent(monkeypatch):
    """Answer every ping at once. On a busy machine one node may miss a ping, and a call is then right to leave it."""

    def answered(*_):
        return SimpleNamespace(answered=True, began=time.monotonic(), ended=time.monotonic())

    monkeypatch.setattr(hedge, "_Ping", answered)


@pytest.mark.parametrize("way", ["ingest", "load"])
def test_a_node_on_a_very_slow_link_is_passed_over(db, connect_over, name, noise, way):
    data, link = noise(1 << 20), Link(100e3)
    far = connect_over(link, [2])
    if way == "ingest":
        far.ingest(name, data)
    else:
        db.dump(db.ingest(name + "_original", data), dumped := io.BytesIO())
        far.load(io.BytesIO(dumped.getvalue()), name)
    assert link.carried < data.nbytes / 4  # its share is a quarter at least
    assert_array_equal(db[name][:, 0, 0], data)


@pytest.mark.usefixtures("no_node_is_silent")
def test_a_client_on_a_slow_link_sends_its_samples_once(connect_over, name, noise, monkeypatch):
    monkeypatch.setattr(pace, "LEAST_LAG", 0.5)  # which every batch exceeds
    data, link = noise(1 << 20), Link(2e6)
    connect_over(link, [0, 1, 2]).ingest(name, data)
    assert link.carried < 1.2 * data.nbytes


@pytest.mark.parametrize("way", ["read", "dump"])
def test_a_node_whose_replies_are_very_slow_is_passed_over(db, connect_over, name, noise, way):
    data, link = noise(1 << 21), Link(100e3, replies=True)
    db.dump(db.ingest(name, data), expected := io.BytesIO())
    far = connect_over(link, [2])
    if way == "read":
        assert_array_equal(far[name][:, 0, 0], data)
    else:
        far.dump(name, dumped := io.BytesIO())
        assert dumped.getvalue() == expected.getvalue()
    assert link.carried < data.nbytes / 8  # its share is a quarter at least


@pytest.mark.usefixtures("no_node_is_silent")
def test_a_client_on_a_slow_link_fetches_its_samples_once(db, connect_over, name, noise, monkeypatch):
    monkeypatch.setattr(pace, "LEAST_LAG", 0.5)  # which every part exceeds
    data, link = noise(1 << 20), Link(2e6, replies=True)
    db.ingest(name, data)
    assert_array_equal(connect_over(link, [0, 1, 2])[name][:, 0, 0], data)
    assert link.carried < 1.2 * data.nbytes
