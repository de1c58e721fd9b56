"""Quotas, projects and lost+found."""

import pytest

import chirpdb


@pytest.fixture(scope="module")
def cluster(new_cluster):
    """One of this module's own, since private data changes what its administrator stores."""
    yield from new_cluster()


@pytest.fixture(scope="module")
def db(cluster):
    with chirpdb.connect(cluster.directory) as client:
        yield client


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
        (lambda: db.remove_project(name), lambda: db.add_project(name, same=True)),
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
