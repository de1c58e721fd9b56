"""Keeping bursts, and freeing the rest. An extract is checked against the array that was ingested."""

import time
from datetime import datetime, timedelta

import astropy.units as u
import numpy as np
import pytest
from astropy.time import Time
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


@pytest.mark.parametrize("kind", ["TimeDelta", "Quantity", "timedelta", "timedelta64"])
def test_an_extract_takes_a_start_as_a_job_does(db, name, noise, kind):
    start = {
        "TimeDelta": Time("2025-01-01T00:00:00.05") - Time("2025-01-01T00:00:00"),
        "Quantity": 50 * u.ms,
        "timedelta": timedelta(milliseconds=50),
        "timedelta64": np.timedelta64(50, "ms"),
    }[kind]
    scan = db.ingest(name, noise(100_000), freq_mhz=1400, bw_mhz=1)
    assert np.array_equal(db.extract(scan, from_=start, duration=0.001)[:], scan[50_000:51_000])


def test_an_amended_extract_keeps_its_place_in_its_recording(db, name, noise, monkeypatch, tmp_path):
    def place(signal):
        return db.sql(f"SELECT recording_time FROM samples('{signal.ref}', 0, 1)")[0]["recording_time"]

    monkeypatch.setenv("CHIRPDB_COMMAND", str(BINARY))
    scan = db.ingest(name, noise(100_000), freq_mhz=1400, bw_mhz=1, start="2025-01-01T00:00:00Z")
    burst = db.extract(scan, from_=0.05, duration=0.01, into=f"{name}.burst")
    amended = db.amend(burst.name, start="2025-01-01T01:00:00.05Z")
    db.dump(amended, tmp_path / "dump")
    made = [
        amended,
        db.dedisperse(amended, 0).result,
        db.extract(amended, duration=0.001),
        db.join(f"{name}.join", [amended]),
        db.load(tmp_path / "dump", f"{name}.loaded"),
    ]
    assert [place(signal) for signal in made] == pytest.approx([0.05] * len(made), abs=1e-9)


def test_only_a_read_of_samples_in_sql_is_a_use(db, name, noise, monkeypatch):
    def used():
        query = f"SELECT name FROM versions WHERE name LIKE '{name}.%' AND last_used IS NOT NULL"
        return {row["name"].removeprefix(f"{name}.") for row in db.sql(query)}

    monkeypatch.setenv("CHIRPDB_COMMAND", str(BINARY))
    for function in "signal_rows", "gaps", "samples", "stats":
        db.ingest(f"{name}.{function}", noise(100))
    with chirpdb.connect(db._cluster.arguments[0], via=[0]) as one:  # whose node saves its uses in order
        for function in "signal_rows", "gaps", "samples", "stats":
            one.sql(f"SELECT count(*) FROM {function}('{name}.{function}')")
    deadline = time.monotonic() + 60
    while not {"samples", "stats"} <= used() and time.monotonic() < deadline:
        time.sleep(0.2)
    assert used() == {"samples", "stats"}
