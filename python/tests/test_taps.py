"""A filter by taps is checked against NumPy's convolution."""

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import chirpdb

SAMPLES = 50_021
BAND = {"freq_mhz": 400, "bw_mhz": 2, "start": "2025-01-01T00:00:00"}


def convolved(samples, taps, length):
    """The circular convolution at a length, along time."""
    spectra = (np.fft.fft(np.asarray(x, np.complex128), length, axis=0) for x in (samples, taps))
    return np.fft.ifft(next(spectra) * next(spectra), axis=0)


def assert_close(got, want):
    assert got.shape == want.shape
    assert np.linalg.norm(got - want) < 1e-5 * np.linalg.norm(want)


@pytest.mark.parametrize("streams", [(1, 1), (2, 2)])
def test_each_kind_of_edge(db, noise, name, streams):
    samples, taps = noise(SAMPLES, 2, 2), noise(3000, *streams, seed=2)
    signal, stored = db.ingest(name, samples, **BAND), db.ingest(f"{name}.taps", taps)
    full = convolved(samples, taps, SAMPLES + 2999)
    assert_close(db.filter(signal, taps=stored).result[:], convolved(samples, taps, SAMPLES))
    assert_close(db.filter(signal, taps=stored, edges="pad").result[:], full[:SAMPLES])
    assert_close(db.filter(signal, taps=stored, edges="trim").result[:], full[2999:SAMPLES])
    assert_close(db.filter(signal, taps=stored, edges="trim", from_=0.01, duration=0.01).result[:], full[10_000:20_000])
    twice = db.dedisperse(db.filter(signal, taps=stored).result, 5, edges="wrap").result
    assert_close(db.filter(signal, dm=5, taps=stored, edges="wrap").result[:], twice[:])


def test_the_most_taps(db, noise, name):
    samples, taps = noise((1 << 20) + 7, 1, 1), noise(1 << 20, 1, 1, seed=2)
    result = db.filter(db.ingest(name, samples), taps=db.ingest(f"{name}.taps", taps), edges="pad").result
    assert_close(result[:], convolved(samples, taps, 1 << 22)[: len(samples)])


def test_a_result_is_verified_dumped_and_made_again_by_the_taps_that_made_it(cluster, db, noise, name, tmp_path):
    db.ingest(name, noise(SAMPLES, 2, 1), **BAND)
    db.ingest(f"{name}.taps", noise(100, seed=2).real)
    cluster.run(
        "filter", name, "--taps", f"{name}.taps", "--dm", 5, "--zap-time", "0.01:0.02", "--into", f"{name}.made"
    )
    made = db[f"{name}.made"]
    assert made.info["made_by"]["request"]["taps"] == f"{name}.taps@1"
    db.ingest(f"{name}.taps", noise(50, seed=3).real, append=True)
    db.dump(made, tmp_path / "made.dump")
    loaded = db.load(tmp_path / "made.dump", f"{name}.loaded")
    cluster.run("verify", loaded.ref)
    again = db.remake(loaded).result
    assert_close(again[:], made[:])
    assert_array_equal(again.weights[:], made.weights[:])


def test_a_join_with_a_late_band_has_a_wider_gap(cluster, db, noise, name):
    for band, late in enumerate([0, 500]):
        start = f"{BAND['start']}.{late:06d}Z"
        db.ingest(f"{name}.{band}", noise(SAMPLES - late, 1, 1), freq_mhz=400 + band, bw_mhz=1, start=start)
    joined, taps = db.join(name, db.list(f"{name}.")), noise(100, 1, 1, seed=2)
    result = db.filter(joined, taps=db.ingest(f"{name}.taps", taps)).result
    assert_close(result[:], convolved(joined[:], taps, SAMPLES))
    assert (result.weights[:] == 0).sum(axis=0).ravel().tolist() == [0, 599]
    cluster.run("verify", result.ref)


def test_a_zapped_time_is_lost_to_every_tap_round_the_end(cluster, db, noise, name):
    signal, taps = db.ingest(name, noise(SAMPLES, 2, 1), **BAND), db.ingest(f"{name}.taps", noise(100, seed=2))
    result = db.filter(signal, taps=taps, zap_time=[(0.049, 0.05)]).result
    assert np.flatnonzero(result.weights[:, 0, 0] == 0).tolist() == [*range(78), *range(49_000, SAMPLES)]
    cluster.run("verify", result.ref)


def test_what_is_not_one_stored_filter_is_refused(db, noise, name):
    signal = db.ingest(name, noise(64))
    with pytest.raises(chirpdb.Invalid, match="both a response and taps"):
        db.filter(signal, signal, taps=signal)
    with pytest.raises(chirpdb.Invalid, match="--response or --taps"):
        db.filter(signal)
    with pytest.raises(chirpdb.Invalid, match="takes no taps"):
        db.fft(signal, taps=signal)
    with pytest.raises(TypeError, match="ingest first"):
        db.filter(signal, taps=noise(4))
