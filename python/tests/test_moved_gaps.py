"""A complex response may move a recording's gaps in time."""

import numpy as np
import pytest

import chirpdb

SAMPLES = 1 << 14


def delayed(cluster, db, noise, name, response, *options):
    db.ingest(name, noise(SAMPLES, 1, 1), freq_mhz=1400, bw_mhz=1)
    db.ingest(f"{name}.delay", response)
    options += ("--zap-time", "0.005:0.006")
    cluster.run("filter", name, "--response", f"{name}.delay", "--into", f"{name}.late", *options)
    cluster.run("verify", f"{name}.late")
    return db[f"{name}.late"]


def delay(samples):
    return np.exp(-2j * np.pi * np.arange(SAMPLES) * samples / SAMPLES).astype(np.complex64)


def test_the_weights_follow_the_delay(cluster, db, noise, name):
    late = delayed(cluster, db, noise, name, delay(1024))
    assert np.flatnonzero(late.weights[:] == 0).tolist() == list(range(6024, 7024))
    assert np.abs(late[6024:7024]).max() < 1e-3 * np.abs(late[5000:6000]).max()
    cluster.run("remake", f"{name}.late")
    assert np.array_equal(db[f"{name}.late"].weights[:], late.weights[:])
    cluster.run("dedisperse", f"{name}.late", "--dm", "0", "--output", "filterbank")


def test_an_earlier_definitions_result_is_read_but_gives_no_wrong_weights(cluster, db, noise, name, tmp_path):
    late = delayed(cluster, db, noise, name, delay(1024), "--definition", "3")
    assert late[:].any()
    cluster.run("remake", f"{name}.late")
    for file in "late.npy", "late.dada":
        cluster.run("export", f"{name}.late", "-o", tmp_path / file)
    cluster.run("plot", f"{name}.late", "-o", tmp_path / "late.png")
    with pytest.raises(chirpdb.Invalid, match="run the filter again"):
        late.weights[:]
    with pytest.raises(chirpdb.Invalid, match="run the filter again"):
        db.dedisperse(f"{name}.late", 0, output="filterbank")
    with pytest.raises(chirpdb.Invalid, match="run the filter again"):
        db.dedisperse(db.dedisperse(f"{name}.late", 1, definition=3).result, 1, output="filterbank")


def test_padded_ends_are_not_weighed_through_a_delay(db, noise, name):
    db.ingest(name, noise(SAMPLES // 2, 1, 1), freq_mhz=400, bw_mhz=1)
    options = {"dm": 10, "edges": "pad", "output": "filterbank", "transform_length": SAMPLES}
    db.filter(name, response=db.ingest(f"{name}.turn", 1j * delay(0)), **options)
    with pytest.raises(chirpdb.Error, match="padded ends"):
        db.filter(name, response=db.ingest(f"{name}.delay", delay(1024)), **options)


def test_one_by_a_real_response_keeps_its_weights(cluster, db, noise, name):
    late = delayed(cluster, db, noise, name, np.ones(SAMPLES, np.float32), "--definition", "3")
    for signal in late, db.ingest(f"{name}.copy", late):
        assert np.flatnonzero(signal.weights[:] == 0).tolist() == list(range(5000, 6000))


def test_no_copy_of_an_earlier_definitions_result_takes_its_misplaced_gaps(cluster, db, noise, name, tmp_path):
    late = delayed(cluster, db, noise, name, delay(1024), "--definition", "3")
    assert "can't be ingested again" in cluster.run("export", late.ref, "-o", tmp_path / "late.npy")["note"]
    assert np.array_equal(np.load(tmp_path / "late.npy"), late[:])
    for refused in (
        lambda: db.ingest(f"{name}.copy", late),
        lambda: db.ingest(f"{name}.copy", 2 * np.array(late[:]), like=late),
        late.gaps,
    ):
        with pytest.raises(chirpdb.Error, match="run the filter again"):
            refused()
    with pytest.raises(AssertionError, match="run the filter again"):
        cluster.run("ingest", f"{name}.copy", tmp_path / "late.npy")
    assert len(db.ingest(f"{name}.copy", np.array(late[:]))) == SAMPLES
