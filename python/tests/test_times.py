"""Times across the leap second that ended 2016, in Python and in SQL."""

from datetime import timedelta

import numpy as np
import pytest

import chirpdb

BAND = {"freq_mhz": 400, "bw_mhz": 0.001}  # 1000 samples a second


@pytest.mark.parametrize(
    ("start", "shown", "later"),
    [
        ("2016-12-31T23:59:59.5Z", "23:59:59.5", "2016-12-31T23:59:60.5Z"),
        ("2016-12-31T23:59:60.5Z", "23:59:59.999999", "2017-01-01T00:00:00.5Z"),
    ],
)
def test_a_leap_second_is_counted(cluster, db, noise, name, start, shown, later):
    db.ingest(name, noise(1000), start=start, **BAND)
    db.ingest(name, noise(1000, seed=2), start=later, append=True, **BAND)
    assert (db[name].start, len(db[name]), db[name].gaps()) == (start, 2000, [])

    (row,) = cluster.run("sql", f"SELECT start, start_exact FROM signals WHERE name = '{name}'")
    assert row["start_exact"] == start
    assert row["start"] == f"2016-12-31 {shown}+00"
    (row,) = cluster.run("sql", f"SELECT time FROM samples('{name}', 1750, 1)")
    assert row["time"] == 1.75


def test_a_timedelta64_has_its_own_unit(db, noise, name):
    db.ingest(name, noise(4000), **BAND)
    assert len(db.dedisperse(name, 0, duration=np.timedelta64(2_000_000_000, "ns")).result) == 2000
    for options in (
        {"keep": np.timedelta64(6, "M")},
        {"keep": np.timedelta64(6)},
        {"keep": True},
        {"reference": np.timedelta64(1, "s")},
    ):
        with pytest.raises(chirpdb.Invalid):
            db.dedisperse(name, 0, **options)
    with pytest.raises(chirpdb.Invalid, match="masked"):
        db.dedisperse(name, np.ma.array([1, 2], mask=[False, True]))


def test_a_period_is_not_rounded_to_a_timedelta(db, noise, name):
    db.ingest(name, noise(4000), **BAND)
    with pytest.raises(chirpdb.Invalid, match="too coarse"):
        db.dedisperse(name, 0, output="profile", bins=4, period=timedelta(milliseconds=33.3924123))


def test_an_astropy_time_is_whole_however_it_prints(db, name):
    time = pytest.importorskip("astropy.time").Time("2025-01-01T23:59:59.25", out_subfmt="date")
    assert db.ingest(name, [1], start=time).start == "2025-01-01T23:59:59.25Z"
