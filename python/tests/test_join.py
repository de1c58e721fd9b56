"""A join is checked against the array that NumPy concatenates, and an amendment against a second ingest."""

import numpy as np
import pytest
from conftest import BINARY

import chirpdb

BANDS, MISSING, LATE, LOWER, LAG, SAMPLES = 26, 7, 11, 20, 1234, 40_000
START = "2024-05-01T00:00:00"


@pytest.fixture(scope="module")
def bands():
    loud = np.random.default_rng(3).integers(-128, 128, (SAMPLES, 2 * BANDS, 2, 2), np.int8)
    samples = (0.9 * loud).astype(np.int8)
    for channel in range(2 * BANDS):  # a pulse at about DM 3
        pulse = slice(20_000 - 23 * channel, 20_050 - 23 * channel)
        samples[pulse, channel] = loud[pulse, channel]
    return samples


def store(db, name, bands, band, lag=0, lower=False):
    """Store two channels of 1 MHz as their recorder would, and return them as the join should."""
    recorded = bands[lag:, 2 * band : 2 * band + 2]
    where = {"freq_mhz": 1001 + 2 * band, "bw_mhz": -2 if lower else 2, "start": f"{START}.{lag:06d}Z"}
    db.ingest(f"{name}.{band}", recorded, header={"SOURCE": "B1937+21", "HOST": band}, **where)
    samples = np.pad(recorded[..., 0] + 1j * recorded[..., 1], ((lag, 0), (0, 0), (0, 0)))
    return samples[:, ::-1].conj() if lower else samples


@pytest.fixture(scope="module")
def even(db, bands):
    for band in range(BANDS):
        store(db, "even", bands, band)
    return db.join("even", db.list("even.")), db.ingest("whole", bands, freq_mhz=1026, bw_mhz=52, start=START)


JOBS = [
    {},
    {"method": "transpose"},
    {"band": (1010, 1021), "from_": 0.01, "duration": 0.01},
    {"output": "filterbank", "channels": 416, "average": 4, "sk": True},
    {"output": "profile", "period": 0.003, "bins": 32, "products": 4},
]


@pytest.mark.parametrize("options", JOBS)
def test_a_job_on_a_join_equals_that_on_the_whole(db, even, options):
    joined, whole = (db.dedisperse(signal, 3, **options).result[:] for signal in even)
    assert np.linalg.norm(joined - whole) < 4e-6 * np.linalg.norm(whole)


def test_a_search_of_a_join_equals_that_of_the_whole(db, even):
    options = {"channels": 208, "average": 4, "sigma": 4, "max_width": 1e-4}
    joined, whole = (db.search(signal, "0:4:0.5", **options).result.pulses() for signal in even)
    assert len(whole) > 0
    np.testing.assert_allclose(joined[["recording_time", "dm", "snr"]], whole[["recording_time", "dm", "snr"]], 1e-4)


def test_missing_late_and_lower_members(db, cluster, bands, tmp_path):
    parts = [store(db, "ragged", bands, band, LAG * (band == LATE), band == LOWER) for band in range(BANDS)]
    parts[MISSING][:] = 0
    join = db.join("ragged", [f"ragged.{band}" for band in reversed(range(BANDS)) if band != MISSING])
    np.testing.assert_array_equal(join[:], np.concatenate(parts, axis=1))
    np.testing.assert_array_equal(join.frequencies_mhz, 1000.5 + np.arange(52))
    assert join.info["gap_samples"] == 4 * (SAMPLES + LAG) == (join.weights[:] == 0).sum()
    assert join.info["header"] == {"SOURCE": "B1937+21"}
    for options in JOBS:
        cluster.run("verify", db.dedisperse(join, 3, **options).result.ref)
    cluster.run("verify", db.search(join, "0:4:0.5", channels=208, average=4, sigma=4, max_width=1e-4).result.ref)
    cluster.run("plot", "ragged", "--kind", "waterfall", "-o", tmp_path / "ragged.png")
    cluster.run("export", "ragged", "-o", tmp_path / "ragged.dada")
    cluster.run("ingest", "ragged_again", tmp_path / "ragged.dada")
    np.testing.assert_array_equal(db["ragged_again"][:], join[:])
    stats = cluster.run("sql", "SELECT coalesce(power * weight, 0) AS energy FROM stats('ragged')")
    np.testing.assert_allclose([row["energy"] for row in stats], (abs(np.hstack(parts)) ** 2).sum(0).ravel())
    with pytest.raises(chirpdb.Invalid, match="dump its members"):
        db.dump(join, tmp_path / "ragged.dump")


def test_an_amendment_equals_an_ingest_with_that_description(db, cluster, noise, name, tmp_path):
    right = {"freq_mhz": 700, "bw_mhz": -4, "start": START}
    wrong = db.ingest(name, noise(30_000, 2, 2), freq_mhz=1400, bw_mhz=4, header={"SOURCE": "x", "NOTE": "y"})
    amended = db.amend(name, header={"SOURCE": "Vela", "NOTE": None}, **right)
    twin = db.ingest(f"{name}.twin", noise(30_000, 2, 2), header={"SOURCE": "Vela"}, **right)
    db.drop(wrong)
    db.dump(amended, tmp_path / "dump")
    for signal in amended, db.load(tmp_path / "dump", f"{name}.loaded"):
        for key in "header", "start", "rows", "checksum", "sample_rate_hz":
            assert signal.info[key] == twin.info[key]
        result = db.dedisperse(signal, 2, method="subbands").result
        np.testing.assert_allclose(result[:], db.dedisperse(twin, 2, method="subbands").result[:], atol=1e-5)
    assert "members" not in signal.info
    db.remake(result)
    assert cluster.run("amend", name, "--freq", 700, "--header", "source=Vela")["version"] == amended.version
    cluster.run("sql", f"ALTER SIGNAL {name} AMEND (freq = 704, start = '2024-05-01 00:00:00.001', header = 'A=b')")
    cluster.run("sql", f"JOIN {name}, (SELECT name FROM signals WHERE name = '{name}.twin') INTO {name}_both")
    both = cluster.run("join", f"{name}_both", twin.name, name)
    assert (both["version"], both["freq_mhz"], both["bw_mhz"], both["samples"]) == (1, 702, -8, 32_000)
    np.testing.assert_array_equal(db[f"{name}_both"][2000:, :2], twin[:])


def test_a_join_is_purged_with_its_members(db, bands, name, monkeypatch):
    monkeypatch.setenv("CHIRPDB_COMMAND", str(BINARY))
    for band in range(2):
        store(db, name, bands, band)
    db.join(f"{name}.all", db.list(f"{name}."))
    with pytest.raises(chirpdb.Error, match="can't be purged before"):
        db.sql(f'DROP SIGNAL "{name}.0" PURGE')
    db.sql(f"DROP SIGNAL (SELECT name FROM signals WHERE name LIKE '{name}.%') PURGE")
    assert db.list(f"{name}.") == []
