"""A hold moves from node to node, so that none of them can take it along."""

import queue
import socket

import pytest

import chirpdb
from chirpdb.hold import holding


@pytest.mark.parametrize("why", ["in its turn", "as its call breaks"])
def test_a_hold_of_a_purged_version_moves_on(db, name, monkeypatch, why):
    cluster, calls = db._cluster, queue.SimpleQueue()
    signal, take = db.ingest(name, [1, 2]), cluster.connections.hold

    def hold(address, path):
        calls.put((address, call := take(address, path)))
        return call

    monkeypatch.setattr(cluster.connections, "hold", hold)
    monkeypatch.setattr(chirpdb.hold, "MOVES", 0.01 if why == "in its turn" else 3600)
    with holding(cluster, signal.ref):
        db.drop(name, purge=True)
        while calls.qsize() > 1:
            calls.get()
        addresses = set()
        for _ in range(20):
            address, call = calls.get(timeout=60)
            addresses.add(address)
            if len(addresses) == 3:
                break
            if why == "as its call breaks":
                socket.socket.shutdown(call, socket.SHUT_RD)
        assert len(addresses) == 3
        assert cluster.call("GET", "/v1/gaps", name=signal.ref, held="true") == {"gaps": []}
