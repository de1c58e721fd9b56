"""A hold is renewed on two nodes, so that neither can take it along."""

import queue
import socket

import pytest

import chirpdb
from chirpdb.hold import holding


@pytest.mark.parametrize("why", ["in its turn", "as its call breaks"])
def test_a_hold_of_a_purged_version_is_renewed(db, name, monkeypatch, why):
    cluster, calls = db._cluster, queue.SimpleQueue()
    signal, take = db.ingest(name, [1, 2]), cluster.connections.hold

    def hold(address, path):
        calls.put((address, call := take(address, path)))
        return call

    monkeypatch.setattr(cluster.connections, "hold", hold)
    monkeypatch.setattr(chirpdb.hold, "RENEWAL", 0.01 if why == "in its turn" else 3600)
    with holding(cluster, signal.ref):
        db.drop(name, purge=True)
        while calls.qsize() > 1:
            calls.get()
        addresses = []
        while len(addresses) < 4 or len(set(addresses)) < 2 and len(addresses) < 40:  # a busy node is passed over
            address, call = calls.get(timeout=60)
            addresses.append(address)
            if why == "as its call breaks":
                socket.socket.shutdown(call, socket.SHUT_RD)
        assert len(set(addresses)) >= 2
        assert cluster.call("GET", "/v1/gaps", name=signal.ref, held="true") == {"gaps": []}
