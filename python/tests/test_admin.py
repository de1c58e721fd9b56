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
