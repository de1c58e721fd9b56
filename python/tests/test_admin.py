"""Quotas, projects and lost+found."""

from datetime import UTC, date, datetime

import numpy as np
import pytest

import chirpdb


def test_a_quota_bounds_results(db, name, noise):
    signal = db.ingest(name, noise(4096), freq_mhz=1400, bw_mhz=16)
    try:
        assert db.set_quota(db.user, 10)["bytes"] == db.quota()["bytes"] == 10
        with pytest.raises(chirpdb.Denied, match="quota"):
            db.fft(signal)
    finally:
        assert db.set_quota(db.user, None)["bytes"] is None
    db.fft(signal)
    assert db.quota()["used"] >= 8 * 4096
    with pytest.raises(chirpdb.NotFound):
        db.quota("nobody")


def test_nothing_is_found_without_a_restore(db, name):
    assert not db.found()["versions"]
    db.reopen()  # which then has nothing to do
    with pytest.raises(chirpdb.NotFound):
        db.bring_back("0" * 16, into=name)


def test_maintenance_and_rebalance(db):
    try:
        assert "maintained_until" in db.maintain(1, "5m")
        assert db.rebalance(detach=True)["running"]
        assert db.rebalance(cancel=True)["cancelled"]
    finally:
        assert "maintained_until" not in db.maintain(1, cancel=True)
    with pytest.raises(chirpdb.Invalid, match="7 days"):
        db.maintain(1, "8d")
    assert not db.rebalance()["running"]


def test_a_project_keeps_samples_private(cluster, db, name, noise):
    guest = chirpdb.connect(cluster.run("user", "add", "guest")["dir"])
    db.add_project("P1")
    signal = db.ingest(name, noise(4096), freq_mhz=1400, bw_mhz=16, project="P1", public_from=date(2999, 1, 1))
    result = db.fft(signal, into=f"{name}.fft").result
    part = db.ingest(f"{name}.part", signal[:100])
    for private in (signal, result, part):
        assert (private.project, private.public_from) == ("P1", "2999-01-01T00:00:00Z")
        with pytest.raises(chirpdb.Denied, match="private"):
            guest[private.ref][:10]
    assert db.ingest(f"{name}.shown", signal[:100], project="none").project is None

    assert db.set_project("P1", add="guest") == db.projects()["P1"] == ["guest"]
    guest[result.ref][:10]
    db.remove_project("P1")
    with pytest.raises(chirpdb.Denied):
        guest.fft(name)
    assert db.set(signal, owner="guest", public_from=datetime(2020, 1, 1, 12, tzinfo=UTC))["owner"] == "guest"
    guest.fft(name)
    used = next(user for user in db.usage() if user["name"] == "guest")
    assert (used["recording_bytes"], used["jobs"]) == (8 * 4096, 1)


def test_an_array_stays_as_private_as_its_sources(db, name, noise):
    db.add_project("Q1")
    db.add_project("Q2")
    soon = db.ingest(f"{name}.soon", noise(64), project="Q1", public_from=np.datetime64("2998-01-01"))
    late = db.ingest(f"{name}.late", noise(64), project="Q1", public_from="2999-01-01")
    other = db.ingest(f"{name}.other", noise(64), project="Q2")
    public = db.ingest(f"{name}.public", noise(64))

    scaled = db.ingest(f"{name}.scaled", 2 * soon[:], like=soon)
    assert (scaled.project, scaled.public_from) == ("Q1", "2998-01-01T00:00:00Z")
    assert db.ingest(f"{name}.both", soon[:], like=late).public_from == late.public_from
    assert db.ingest(soon.name, soon[:8], append=True).project == "Q1"
    with pytest.raises(chirpdb.Exists, match="is public"):
        db.ingest(public.name, soon[:8], append=True)
    with pytest.raises(chirpdb.Invalid, match="Q1 and Q2"):
        db.ingest(f"{name}.shared", db.filter(soon, other).result)
    assert len(db[public.name]) == 64
    assert f"{name}.shared" not in db


def test_an_empty_name_neither_publishes_nor_matches_everything(db, name, noise):
    db.add_project("R1")
    signal = db.ingest(name, noise(64), project="R1")
    for call in (
        lambda: db.set(signal, project=""),
        lambda: db.ingest(f"{name}.copy", signal, project=""),
        lambda: db.list(label=""),
        lambda: db.list(source=""),
    ):
        with pytest.raises(chirpdb.Invalid, match="is empty"):
            call()
    assert db[name].project == "R1"


def test_a_late_request_does_not_undo_a_later_one(cluster, db, name, noise, monkeypatch):
    """A node that was given up on may still carry out the request that it was sent."""
    db.add_project(name)
    db.ingest(name, noise(16), project=name)
    connections, sent = db._cluster.connections, []
    send = connections.call
    monkeypatch.setattr(connections, "call", lambda *request: sent.append(request) or send(*request))
    for first, second in (
        (lambda: db.set(name, project="none"), lambda: db.set(name, project=name)),
        (lambda: db.set(name, project="none"), lambda: db.drop(name) or db.ingest(name, noise(8), project=name)),
        (lambda: db.set_project(name, add=db.user), lambda: db.set_project(name, remove=db.user)),
        (lambda: db.remove_project(name), lambda: db.add_project(name)),
        (lambda: db.add_project(name + "2", db.user), lambda: db.remove_project(name + "2")),
        (lambda: db.set_quota(db.user, 10), lambda: db.set_quota(db.user, None)),
        (lambda: db.maintain(1), lambda: db.maintain(1, cancel=True)),
    ):
        first()
        late = [request for request in sent if request[1] != "GET"][-1]
        second()
        address, method, path, body = late
        with pytest.raises(chirpdb.Unavailable, match="overtaken"):  # as one that is not known for a repeat
            send(address, method, path.replace("request=", "request=other"), body)
        if "request=" in path:
            before = db.projects(), db.info(name)
            send(*late)
            assert (db.projects(), db.info(name)) == before
    for first, statement in (
        (lambda: db.set_quota(db.user, 10), f"ALTER USER {db.user} SET QUOTA NONE"),
        (lambda: db.maintain(1), "ALTER NODE 1 CANCEL MAINTENANCE"),
        (lambda: db.rebalance(detach=True), "ALTER CLUSTER CANCEL REBALANCE"),
    ):
        monkeypatch.setattr(connections, "call", lambda *r: send(*r) if r[1] == "GET" else sent.append(r) or 1 / 0)
        with pytest.raises(ZeroDivisionError):  # it is held up on its way
            first()
        cluster.run("sql", statement)
        with pytest.raises(chirpdb.Unavailable, match="overtaken"):
            send(*sent[-1])
    assert db[name].project == name
