"""Times across the leap second that ended 2016, in Python and in SQL."""

import pytest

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
