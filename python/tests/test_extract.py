"""Keeping bursts, and freeing the rest. An extract is checked against the array that was ingested."""

import time
from datetime import datetime

import numpy as np
import pytest
from conftest import BINARY

import chirpdb

START = "2024-05-01T00:00:00"


def test_an_extract_outlives_its_recording(db, cluster, name):
    codes = np.random.default_rng(1).integers(-128, 128, (50_000, 2, 2, 2), np.int8)
    scan = db.ingest(name, codes, freq_mhz=400, bw_mhz=2, start=START, header={"SOURCE": "FRB"})
    burst = db.extract(scan, from_=f"{START}.010001", duration=0.002)
    assert db.extract(scan, from_=0.010001, duration=0.002).ref == burst.ref
    with pytest.raises(chirpdb.errors.Invalid):
        db.extract(scan, duration=0)

    # With its sweep, it gives what the recording does.
    cluster.run("extract", name, "--from", 0.02, "--duration", 0.002, "--dm", 30, "--into", f"{name}.swept")
    stretch = {"from_": f"{START}.02", "duration": 0.002}
    assert db.extract(scan, dm=30, into=f"{name}.swept", **stretch).info["version"] == 1
    whole, part = (db.dedisperse(s, 30, **stretch).result[:] for s in (name, f"{name}.swept"))
    assert len(part) == 2000 and np.abs(part - whole).max() < 1e-3 * np.abs(whole).max()

    db.drop(name, purge=True)
    assert np.array_equal(burst[:], (codes[..., 0] + 1j * codes[..., 1])[10_001:12_001])
    assert (burst.header["SOURCE"], burst.info["start"]) == ("FRB", f"{START}.010001Z")
    assert burst.info["coding"]["bits"] == 8


def wait_for(condition):
    deadline = time.monotonic() + 100
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_a_recording_expires_into_the_trash(db, cluster, name, noise, monkeypatch):
    monkeypatch.setenv("CHIRPDB_COMMAND", str(BINARY))

    def days_kept():
        info = db.info(name)
        if "expires" not in info:
            return None
        return round((datetime.fromisoformat(info["expires"]) - datetime.fromisoformat(info["created"])).days, -1)

    scan = db.ingest(name, noise(64))
    for setter in (
        lambda keep: db.set(scan, keep=keep),
        lambda keep: cluster.run("set", name, "--keep", keep),
        lambda keep: db.sql(f"ALTER SIGNAL {name} SET (keep = '{keep}')"),
    ):
        for keep, days in (("90d", 90), ("forever", None)):
            setter(keep)
            assert days_kept() == days
    with pytest.raises(chirpdb.errors.Invalid):
        db.set(scan, keep=0)

    assert "last_used" not in db.info(name)
    result = db.fft(scan).result
    assert db.sql(f"SELECT last_used FROM versions WHERE name = '{name}'")[0]["last_used"]
    result[:8]
    wait_for(lambda: "last_used" in db.info(result))

    db.set(scan, keep=0.001)
    wait_for(lambda: name not in db)
    assert "expires" not in db.undrop(name).info
