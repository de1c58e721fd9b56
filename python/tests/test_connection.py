import contextlib
import ctypes
import itertools
import json
import multiprocessing
import os
import pickle
import shutil
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

import pytest
from numpy.testing import assert_array_equal

import chirpdb
from chirpdb import connection, hedge, withdrawals
from chirpdb.cluster import LASTING


def test_the_package_and_the_binary_are_one_release(cluster):
    assert cluster.run("version")["version"] == chirpdb.__version__


def test_credentials_come_from_the_environment(cluster, db, monkeypatch, tmp_path):
    db.ingest("admins", [1])
    cluster.run("user", "add", "jocelyn")
    monkeypatch.setenv("CHIRPDB_CLUSTER", str(cluster.directory / "users" / "jocelyn"))
    with chirpdb.connect() as other, pytest.raises(chirpdb.Denied):
        other.drop("admins")
    with pytest.raises(chirpdb.NotFound, match="no credentials"):
        chirpdb.connect(tmp_path)
    monkeypatch.delenv("CHIRPDB_CLUSTER")
    with pytest.raises(chirpdb.Invalid, match="CHIRPDB_CLUSTER"):
        chirpdb.connect()


def test_a_withdrawn_certificate_is_refused(cluster, tmp_path):
    copy = shutil.copytree(cluster.directory / "users" / "admin", tmp_path / "admin")
    settings = json.loads((copy / "client.json").read_text())
    (copy / "client.json").write_text(json.dumps(settings | {"withdrawn": {"1": 1}}))
    with chirpdb.connect(copy) as db:
        nodes = db._cluster
        assert "signals" in nodes.send(nodes._addresses[0], "GET", "/v1/signals")
        with pytest.raises(connection.Unreachable, match="withdrawn"):
            nodes.send(nodes._addresses[1], "GET", "/v1/signals")


def test_a_directory_works_while_any_node_in_it_does(cluster, tmp_path):
    copy = shutil.copytree(cluster.directory / "users" / "admin", tmp_path / "admin")
    settings = json.loads((copy / "client.json").read_text())
    with socket.socket() as retired:
        retired.bind(("127.0.0.1", 0))
        nodes = settings["nodes"][:1] + 2000 * [f"127.0.0.1:{retired.getsockname()[1]}"]
        (copy / "client.json").write_text(json.dumps(settings | {"nodes": nodes}))
        with chirpdb.connect(copy) as db:
            assert db.status()["nodes"]


def test_a_user_is_answered_only_by_the_catalog_that_it_first_knew(cluster, tmp_path):
    copy = shutil.copytree(cluster.directory / "users/admin", tmp_path / "a", ignore=shutil.ignore_patterns("origin-*"))
    with chirpdb.connect(copy) as db:
        db.list()
    (kept,) = copy.glob("origin-*")
    founding, restored = kept.read_text().split("-")
    kept.write_text(f"{int(founding) ^ 1}-{restored}")
    with chirpdb.connect(copy) as db, pytest.raises(chirpdb.Unavailable, match="another catalog"):
        db._cluster.send(db._cluster._addresses[0], "GET", "/v1/signals")


def test_an_older_directory_learns_of_withdrawals_from_the_cluster(cluster, tmp_path, monkeypatch):
    copy = shutil.copytree(cluster.directory / "users" / "admin", tmp_path / "admin")
    stale = json.loads((copy / "client.json").read_text())["nodes"][1]
    call = connection.Connections.call

    def as_if_replaced(self, address, method, path, body):
        answer = call(self, address, method, path, body)
        if path != "/v1/withdrawn":
            return answer
        return {"0": 1, "2": 1} if address == stale else {"1": 1}

    for answering in as_if_replaced, call:  # the second time, only the directory knows
        monkeypatch.setattr(connection.Connections, "call", answering)
        with chirpdb.connect(copy) as db:
            db.list()
            with pytest.raises(connection.Unreachable, match="withdrawn"):
                db._cluster.send(stale, "GET", "/v1/signals")


def test_only_a_later_restore_undoes_a_removal_that_was_learnt(cluster, tmp_path, monkeypatch):
    copy = shutil.copytree(cluster.directory / "users" / "admin", tmp_path / "admin")
    address = json.loads((copy / "client.json").read_text())["nodes"][1]
    call = connection.Connections.call

    def accepted_after(listed):
        def answer(self, to, method, path, body):
            return dict(listed) if path == "/v1/withdrawn" else call(self, to, method, path, body)

        monkeypatch.setattr(connection.Connections, "call", answer)
        with chirpdb.connect(copy) as db, contextlib.suppress(connection.Unreachable):
            db.list()
            return "signals" in db._cluster.send(address, "GET", "/v1/signals")
        return False

    assert not accepted_after({"1": withdrawals.FOREVER, withdrawals.LAST_RESTORE: 5})
    assert not accepted_after({withdrawals.LAST_RESTORE: 5})
    assert accepted_after({withdrawals.LAST_RESTORE: 6})


def test_forked_and_pickled_signals_read_their_own_samples(db, name):
    stored = db.ingest(name, range(100))

    def read(place):
        assert all(stored[place, 0, 0] == place for _ in range(20))

    children = [multiprocessing.get_context("fork").Process(target=read, args=[place]) for place in range(3)]
    for child in children:
        child.start()
    for child in children:
        child.join()
    assert [child.exitcode for child in children] == [0, 0, 0]
    assert pickle.loads(pickle.dumps(stored))[7, 0, 0] == 7


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_fork_waits_for_another_threads_step_of_a_handshake(db, name, monkeypatch):
    pickled = pickle.dumps(db.ingest(name, range(100)))
    stepping, forking, events = threading.Event(), threading.Event(), []
    shake = connection._PatientSocket.do_handshake

    def held_up(sock):
        if not stepping.is_set():
            stepping.set()
            forking.wait()
            time.sleep(0.1)  # in which a fork that did not wait would be made
            events.append("stepped")
        shake(sock)

    monkeypatch.setattr(connection._PatientSocket, "do_handshake", held_up)
    reader = threading.Thread(target=lambda: pickle.loads(pickled)[:10])
    reader.start()
    stepping.wait()
    forking.set()
    if not (child := os.fork()):
        os._exit(0 if events == ["stepped"] else 1)
    reader.join()
    assert os.waitpid(child, 0)[1] == 0


def test_the_thread_of_a_handshake_never_ends_beside_a_fork(db, name, monkeypatch):
    pickled, shakers = pickle.dumps(db.ingest(name, range(100))), set()
    shake = connection._PatientSocket.do_handshake

    def noted(sock):
        shakers.add(threading.get_native_id())
        shake(sock)

    monkeypatch.setattr(connection._PatientSocket, "do_handshake", noted)
    for _ in range(20):
        pickle.loads(pickled)[:10]
    assert shakers
    assert shakers <= set(map(int, os.listdir("/proc/self/task")))


def test_a_slow_answer_is_waited_for_while_the_node_lives(db, cluster, name, noise, monkeypatch):
    stored = db.ingest(name, noise(1 << 21))
    probes = []
    monkeypatch.setattr(connection.Connections, "_lives", lambda *_: probes.append(1) or True)
    with chirpdb.connect(cluster.directory, via=[0]) as hasty:
        hasty.info(stored)
        for idle in itertools.chain(*hasty._cluster.connections._idle.values()):
            idle.sock.settimeout(0.001)
        assert hasty.check(stored)["samples"] == 1 << 21
    assert probes


def test_a_broken_connection_does_not_fail_those_to_other_nodes(cluster):
    with chirpdb.connect(cluster.directory) as db:
        nodes = db._cluster
        broken, sound = nodes._addresses[0], nodes._addresses[1]
        for address in broken, sound:
            nodes.send(address, "GET", "/v1/health")
        (idle,) = nodes.connections._idle[os.getpid(), broken]
        socket.socket.shutdown(idle.sock, socket.SHUT_WR)  # under TLS, so that its next write fails
        with pytest.raises(connection.Unreachable):
            nodes.send(broken, "GET", "/v1/health")
        assert "signals" in nodes.send(sound, "GET", "/v1/signals")


def test_full_disks_end_a_call_that_would_outlast_a_restart(db):
    answers = [chirpdb.Unavailable, chirpdb.Overloaded, chirpdb.Unavailable, chirpdb.Overloaded, AssertionError]

    def attempt(address):
        raise answers.pop(0)("no")

    with pytest.raises(chirpdb.Overloaded):
        db._cluster.retry(LASTING._replace(busy=0.05), None, attempt)


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL], ids=["paused", "killed"])
def test_calls_move_on_from_a_failed_node(cluster, name, noise, fault):
    data, pid = noise(1 << 20), cluster.pid(1)
    with chirpdb.connect(cluster.directory) as db:
        stored = db.ingest(name, data)
        os.kill(pid, fault)
        try:
            assert_array_equal(stored[:, 0, 0], data)
            assert_array_equal(db.ingest(name + ".during", data)[:, 0, 0], data)
            if fault == signal.SIGKILL:
                with pytest.raises(chirpdb.Unavailable, match="no node answers"):
                    chirpdb.connect(cluster.directory, via=[1]).list()
        finally:
            if fault == signal.SIGSTOP:
                os.kill(pid, signal.SIGCONT)
            cluster.start()


def test_a_new_client_sends_nothing_to_a_node_that_is_down(cluster, name, noise):
    data, pid = noise(1 << 20), cluster.pid(1)
    os.kill(pid, signal.SIGSTOP)
    try:
        for via in 0, 2:
            with chirpdb.connect(cluster.directory, via=[via]) as tied:
                while tied._cluster.call("GET", "/v1/nodes")["nodes"][1]["up"]:
                    time.sleep(0.05)
        with chirpdb.connect(cluster.directory) as db:
            db._cluster._home = 1
            assert_array_equal(db.ingest(name, data)[:, 0, 0], data)
            assert 1 not in db._cluster._suspect_until  # as it would be once its silence had been waited out
    finally:
        os.kill(pid, signal.SIGCONT)
        cluster.start()


def test_a_node_that_waits_for_the_catalog_is_not_taken_for_dead(cluster):
    """A call goes on for longer while nodes answer, and its error names the cause."""
    nodes = ",".join(str(cluster.pid(node)) for node in range(3))
    members = [int(pid) for pid in subprocess.check_output(["pgrep", "-P", nodes]).split()]
    with chirpdb.connect(cluster.directory, via=[0]) as db:
        db.list()
        for pid in members:
            os.kill(pid, signal.SIGSTOP)
        began = time.monotonic()
        try:
            # The nodes replace their members after about as long as the call waits, so it may be answered too.
            db._cluster.send(db._cluster._addresses[0], "GET", "/v1/signals")
        except chirpdb.Unavailable as error:
            assert not isinstance(error, connection.Unreachable) and "catalog" in str(error)
        finally:
            waited = time.monotonic() - began
            for pid in members:
                with contextlib.suppress(ProcessLookupError):  # its node may have replaced it
                    os.kill(pid, signal.SIGCONT)
            cluster.start()
    assert waited > 2 * connection.QUIET


def test_a_client_in_use_outlives_the_nodes_that_it_began_with(cluster, tmp_path, monkeypatch):
    copy = shutil.copytree(cluster.directory / "users" / "admin", tmp_path / "admin")
    settings = json.loads((copy / "client.json").read_text())
    first = settings["nodes"][0]
    (copy / "client.json").write_text(json.dumps(settings | {"nodes": [first]}))
    monkeypatch.setattr("chirpdb.cluster.REFRESH_PER_NODE", 0)
    call = connection.Connections.call

    def as_if_gone(self, address, *request):
        if address == first:
            raise connection.Unreachable("gone")
        return call(self, address, *request)

    with chirpdb.connect(copy) as db, chirpdb.connect(copy, via=[0]) as bound:
        db.list(), bound.list()
        monkeypatch.setattr(connection.Connections, "call", as_if_gone)
        db.list()
        assert (db._cluster.nodes, bound._cluster.nodes) == ([0, 1, 2], [0])


on_linux = pytest.mark.skipif(sys.platform != "linux", reason="it needs Linux's sockets")


@on_linux
def test_a_node_that_is_too_busy_to_read_is_waited_for(cluster, monkeypatch):
    """A paused node stands for it: its machine acknowledges, and has no room. It wakes after 3 times the limit."""
    monkeypatch.setattr(connection, "STALLED", 1)
    with chirpdb.connect(cluster.directory, via=[2]) as tied:
        nodes, pid, probes = tied._cluster, cluster.pid(2), itertools.count()
        nodes.send(nodes._addresses[2], "GET", "/v1/health")
        (idle,) = nodes.connections._idle[os.getpid(), nodes._addresses[2]]
        assert not idle.sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT)
        idle.sock.settimeout(0.25)
        idle.sock.lives = lambda: next(probes) < 12 or os.kill(pid, signal.SIGCONT) or True
        os.kill(pid, signal.SIGSTOP)
        try:
            with pytest.raises(chirpdb.Error) as answer:
                nodes.connections.call(nodes._addresses[2], "POST", "/v1/ingest/batch", [b"{}\n", bytes(32 << 20)])
        finally:
            os.kill(pid, signal.SIGCONT)
            cluster.start()
        assert next(probes) > 12, answer.value


@on_linux
def test_a_connection_that_acknowledges_nothing_is_given_up(cluster, monkeypatch):
    """A filter on the socket drops all that comes, as a firewall that has forgotten it would. The node lives."""
    monkeypatch.setattr(connection, "STALLED", 1)
    with chirpdb.connect(cluster.directory, via=[0]) as tied:
        nodes = tied._cluster
        nodes.send(nodes._addresses[0], "GET", "/v1/health")
        (idle,) = nodes.connections._idle[os.getpid(), nodes._addresses[0]]
        attach_filter, keep_nothing = 26, ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
        idle.sock.setsockopt(socket.SOL_SOCKET, attach_filter, struct.pack("HP", 1, ctypes.addressof(keep_nothing)))
        probes = []
        idle.sock.lives = lambda: probes.append(1) or len(probes) < 5
        with pytest.raises(connection.Unreachable):
            nodes.send(nodes._addresses[0], "GET", "/v1/health")
        assert len(probes) < 5


def test_a_call_leaves_a_paused_node_without_waiting_out_its_silence(cluster, name, noise, monkeypatch):
    data, pid = noise(1 << 12), cluster.pid(1)
    monkeypatch.setattr(connection, "QUIET", 1000)
    with chirpdb.connect(cluster.directory) as db, chirpdb.connect(cluster.directory) as unconnected:
        stored = db.ingest(name, data)
        unconnected.list(), unconnected.close()
        db._cluster.send(db._cluster._addresses[1], "GET", "/v1/health")
        os.kill(pid, signal.SIGSTOP)
        try:
            for client in db, unconnected:
                client._cluster._home = 1
                assert_array_equal(client[stored.name][:, 0, 0], data)
        finally:
            os.kill(pid, signal.SIGCONT)
            cluster.start()


def test_no_call_leaves_its_node_while_every_node_is_as_slow():
    hedges = hedge.Hedges(lambda _: time.sleep(0.2))
    hedges.answering = lambda: {"one", "another"}
    for looks in range(1, 12):
        assert not hedges.is_due("one", looks * hedge.LOOK)
        time.sleep(hedge.LOOK)
