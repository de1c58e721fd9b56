"""Quotas and lost+found."""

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
