"""A burst in a 2-bit recording keeps its fluence in every product, and the recorded bits stay as they are."""

import itertools

import numpy as np
import pytest
from conftest import BINARY

import chirpdb

SAMPLES, BURST, RISE = 1 << 16, slice(30_720, 34_816), 9
LEVELS = np.float32([-3.316505, -1, 1, 3.316505])


@pytest.fixture(autouse=True)
def command(monkeypatch):
    monkeypatch.setenv("CHIRPDB_COMMAND", str(BINARY))


@pytest.fixture(scope="module")
def recording(cluster, db, tmp_path_factory):
    """Noise whose power is RISE times as great in a burst."""
    values = np.random.default_rng(1).standard_normal((SAMPLES, 2, 2))
    values[BURST] *= np.sqrt(RISE)
    codes = np.digitize(values, [-0.9674, 0, 0.9674])
    keys = {"HDR_VERSION": 1.0, "HDR_SIZE": 4096, "FREQ": 1400, "BW": 1, "NCHAN": 1, "NPOL": 2, "NDIM": 2, "NBIT": 2}
    keys |= {"TSAMP": 1, "ORDER": "TFP", "UTC_START": "2026-04-18-06:00:00", "OBS_OFFSET": 0}
    header = "".join(f"{key} {value}\n" for key, value in keys.items()).encode().ljust(4096, b"\0")
    file = tmp_path_factory.mktemp("two_bits") / "raw.dada"
    file.write_bytes(header + (codes.reshape(-1, 4) @ [64, 16, 4, 1]).astype("u1").tobytes())
    cluster.run("ingest", "two_bits", file)
    raw = db["two_bits"]
    assert np.array_equal(raw[:].ravel().view("f4"), LEVELS[codes].ravel())
    return raw


def rise(db, signal):
    """Return how many times the noise's power a signal has in the middle of the burst."""
    power = db.dedisperse(signal, 0, output="filterbank", average=16).result
    values = power[:].ravel()
    first = float(power.start[17:-1])
    sample = (first + np.arange(len(values)) / power.sample_rate_hz) * 1e6
    return values[abs(sample - 32_768) < 1500].mean() / values[sample < 29_000].mean()


def test_voltages_keep_the_fluence(cluster, db, recording):
    for options in {}, {"method": "transpose"}, {"from_": 0.02, "duration": 0.02}, {"band": "1399.6:1400.1"}:
        made = db.dedisperse(recording, 1, **options).result
        cluster.run("verify", made.ref)
        assert rise(db, made) == pytest.approx(RISE, rel=0.12)
    assert rise(db, db.ifft(db.fft(recording).result).result) == pytest.approx(RISE, rel=0.12)
    earlier = db.dedisperse(recording, 1, definition=4).result
    cluster.run("verify", earlier.ref)
    assert rise(db, earlier) < RISE / 3


@pytest.mark.parametrize("file", ["part.dada", "part.npy"])
@pytest.mark.parametrize("band", [None, "1399.6:1400.1"])
def test_an_exported_stretch_keeps_the_fluence(db, recording, name, tmp_path, file, band):
    db.export(recording, tmp_path / file, from_=0.020001, duration=0.019999, band=band)
    assert rise(db, db.ingest_files(name, tmp_path / file)) == pytest.approx(RISE, rel=0.12)


def with_a_gap(db, recording, name):
    """Return a 2-bit signal that is the recording, and then the same with a gap."""
    samples = np.array(recording[:])
    samples[101:203, 0, 1] = 0
    db.ingest(name, recording)
    return db.ingest(name, samples, append=True)


def test_copies_keep_the_recorded_bits_and_their_gaps(db, recording, name, tmp_path):
    gapped = with_a_gap(db, recording, f"{name}.gapped")
    samples = np.array(gapped[:])
    assert (samples == 0).sum() == 102
    copy = db.ingest(name, samples, like=gapped)
    db.export(copy, tmp_path / "copy.npy")
    assert np.array_equal(np.load(tmp_path / "copy.npy"), samples)
    for signal in copy, db.ingest_files(f"{name}.file", tmp_path / "copy.npy"), db.ingest(f"{name}.again", copy):
        assert signal.info["coding"] == recording.info["coding"]
        assert np.array_equal(signal[:], samples)
        assert np.array_equal(signal.weights[:] == 0, samples == 0)
    longer = db.ingest(f"{name}.again", np.array(samples[:1001]), append=True)
    assert np.array_equal(longer[len(samples) :], samples[:1001])


def test_only_a_recordings_own_samples_are_kept_at_two_bits(db, recording, name):
    numbers = itertools.count()

    def bits(array):
        return db.ingest(f"{name}.{next(numbers)}", array, like=recording).info["coding"]["bits"]

    assert [bits(x) for x in (recording[:], recording[500:9000][7:], np.array(recording[500:9000]))] == [2, 2, 2]
    for part in slice(None), slice(500, 9000):
        clipped = np.clip(np.ascontiguousarray(recording[part]).view("f4"), -1, 1).view("c8")
        impulse, blanked = np.zeros_like(clipped), recording[part]
        impulse[100], blanked[100:200] = 1 + 1j, 0
        assert [bits(x) for x in (clipped, impulse, blanked, np.array(blanked))] == [32] * 4
    assert bits(-np.array(recording[:])) == 32
    stored = db.ingest(name, impulse, like=recording)
    assert np.allclose(db.fft(stored).result[:], np.fft.fft(impulse, axis=0), atol=1e-5)


def test_changed_samples_are_not_rounded_to_two_bits(db, recording, name, tmp_path):
    assert np.array_equal(db.ingest(name, 2 * recording[:], like=recording)[:], 2 * recording[:])
    db.export(recording, tmp_path / "changed.npy")
    np.load(tmp_path / "changed.npy", mmap_mode="r+")[7] = 2
    with pytest.raises(chirpdb.Error, match="none of the 2-bit levels"):
        db.ingest_files(f"{name}.file", tmp_path / "changed.npy")


def test_sql_sums_keep_the_fluence(db, recording):
    powers = np.array([row["power"] for row in db.sql("SELECT power FROM power('two_bits', 0.001)")])
    assert powers[31:34].mean() / powers[:30].mean() == pytest.approx(RISE, rel=0.12)
    streams = db.sql("SELECT power FROM stats('two_bits', 31000, 3000)")
    assert sum(row["power"] for row in streams) == pytest.approx(powers[31:34].mean(), rel=1e-6)
    assert {row["re"] for row in db.sql("SELECT re FROM samples('two_bits', 31000, 100)")} <= set(LEVELS.tolist())


def test_zeros_outside_a_files_gaps_do_not_become_a_level(db, recording, name, tmp_path):
    db.export(with_a_gap(db, recording, name), tmp_path / "zeroed.npy")
    np.load(tmp_path / "zeroed.npy", mmap_mode="r+")[SAMPLES + 150 : SAMPLES + 160, 0, 0] = 0
    with pytest.raises(chirpdb.Error, match="none of the 2-bit levels"):
        db.ingest_files(f"{name}.file", tmp_path / "zeroed.npy")


def test_taps_take_the_levels_that_follow_the_power(cluster, db, recording, name):
    delayed = db.filter("two_bits", taps=db.ingest(name, np.eye(700, dtype=np.float32)[-1]), into=f"{name}.late").result
    cluster.run("verify", delayed.ref)
    plain = db.dedisperse("two_bits", 0, edges="wrap", into=f"{name}.plain").result
    np.testing.assert_allclose(delayed[:], np.roll(plain[:], 699, axis=0), atol=1e-3)
