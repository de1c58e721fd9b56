"""Quotas, projects and lost+found."""

from datetime import UTC, date, datetime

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
