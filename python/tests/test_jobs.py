import os
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import numpy as np
import pytest

import chirpdb

TOLERANCE = 2e-6
# For a long run: CHIRPDB_TEST_LENGTHS=67108864,67108859 pytest -s -k numpy_in_float64
LENGTHS = [int(n) for n in os.environ.get("CHIRPDB_TEST_LENGTHS", "1,1000,1009,262144,262147").split(",")]


def error(got, want):
    return np.linalg.norm(got - want) / np.linalg.norm(want)


@pytest.mark.parametrize("length", LENGTHS)
def test_transforms_match_numpy_in_float64(db, name, noise, length):
    x, h = noise(length), noise(length, seed=2)
    signal, response = db.ingest(name, x), db.ingest(name + ".h", h)
    spectrum = np.fft.fft(x.astype("c16"))
    errors = {
        "fft": error(db.fft(signal).result[:, 0, 0], spectrum),
        "ifft": error(db.ifft(signal).result[:, 0, 0], np.fft.ifft(x.astype("c16"))),
        "filter": error(db.filter(signal, response).result[:, 0, 0], np.fft.ifft(spectrum * h)),
    }
    print(length, errors)
    assert all(e < TOLERANCE for e in errors.values()), errors
    for made in db.list(name):
        db.drop(made)


@pytest.mark.parametrize(("bits", "tolerance"), [(16, 8e-5), (8, 2e-2)])
def test_narrow_voltages_keep_the_noise_beside_a_carrier_and_a_pulse(db, name, noise, bits, tolerance):
    quiet = noise(100_000)
    x = (quiet + 3000 * np.exp(0.7j * np.arange(len(quiet)))).astype("c8")
    x[54_321] = 1e5
    result = db.ifft(db.fft(db.ingest(name, x)).result, bits=bits).result
    assert result.info["made_by"]["tolerance"] == tolerance
    assert result.info["bytes"] < 1.1 * len(x) * bits / 4
    assert np.linalg.norm(result[:, 0, 0] - x) < 0.15 * np.linalg.norm(quiet)


def test_real_streams_are_transformed_along_time(db, name, noise):
    x = noise(3000, 3, 2).real
    assert error(db.fft(db.ingest(name, x)).result[...], np.fft.fft(x.astype("f8"), axis=0)) < TOLERANCE


def test_several_dms_and_one_key(db, name, noise):
    signal = db.ingest(name, noise(50_000), freq_mhz=1400, bw_mhz=16)
    options = {"key": name, "into": name + ".out", "reference": 1408.0, "keep": timedelta(hours=1)}
    assert db.explain("dedisperse", signal, dm=1)["plans"]
    job, again = (db.dedisperse(signal, np.arange(1, 3), **options) for _ in range(2))
    assert job.id == again.id == db.job(job.id).id == db.jobs(user=db.user, limit=1)[0].id
    assert [s.info["dedispersed"]["dm"] for s in job.results] == [1, 2]
    assert [s.ref for s in db.list(name + ".out", versions=True)] == [s.ref for s in job.results]
    assert "expires" in job.result.info
    assert job.cancel().state == "done"


def test_a_cancelled_job_makes_nothing(db, name, noise):
    signal = db.ingest(name, noise(1_000_003), freq_mhz=1400, bw_mhz=16)
    job = db.submit("dedisperse", signal, dm=range(1, 65), edges="wrap", into=name + ".out").cancel()
    with pytest.raises(chirpdb.Cancelled):
        job.wait()
    assert db.list(name + ".out") == []


def test_errors_have_their_kind(db, name):
    signal = db.ingest(name, [1, 3e38])
    with pytest.raises(chirpdb.Invalid):
        db.fft(signal)
    with pytest.raises(chirpdb.Invalid, match="finite"):
        db.dedisperse(signal, float("nan"))
    with pytest.raises(TypeError, match="egdes"):
        db.dedisperse(signal, 1, egdes="pad")
    with pytest.raises(chirpdb.NotFound):
        db.fft("nothing")
    with pytest.raises(chirpdb.NotFound):
        db.job("no/such job")


def test_a_bar_is_drawn_in_a_notebook_and_not_in_a_log(db, name, capsys, monkeypatch):
    db.fft(db.ingest(name, [1, 2]))
    assert capsys.readouterr().err == ""
    monkeypatch.setitem(sys.modules, "ipykernel", None)
    db.fft(name)
    assert "100%" in capsys.readouterr().err.split("\r")[-1]


def test_readers_on_every_node_see_whole_versions_in_order(db, cluster, name, noise):
    x, target = noise(1 << 18), name + ".out"
    spectrum = np.fft.fft(x.astype("c16"))
    inputs = [db.ingest(f"{name}.{gain}", gain * x) for gain in range(1, 6)]
    committed, finished = db.fft(inputs[0], into=target).result.version, threading.Event()

    def poll(node):
        seen = 0
        with chirpdb.connect(cluster.directory, via=[node]) as reader:
            while True:
                last, floor = finished.is_set(), max(seen, committed)
                signal = reader[target]
                seen = signal.version
                assert seen >= floor
                assert error(signal[:, 0, 0], seen * spectrum) < TOLERANCE
                if last:
                    return seen

    with ThreadPoolExecutor(3) as pool:
        readers = [pool.submit(poll, node) for node in range(3)]
        try:
            for signal in inputs[1:]:
                committed = db.fft(signal, into=target, placement="spread").info["version"]
        finally:
            finished.set()
        assert [reader.result() for reader in readers] == [5, 5, 5]


def test_options_may_be_written_as_for_the_command(db, name, noise, tmp_path):
    signal = db.ingest(name, noise(4096), freq_mhz=1400, bw_mhz=1)
    request = db.dedisperse(signal, 1, output="filterbank", channels=16.0, keep="1.5d", width=1).info["request"]
    assert (request["channels"], request["keep_seconds"], request["width"]) == (16, 129600, 1)
    (tmp_path / "polyco").write_text("PSR\nB1937+21\n")
    with pytest.raises(chirpdb.Invalid, match="polyco line 1"):
        db.dedisperse(signal, 1, output="profile", polyco=tmp_path / "polyco")
    with pytest.raises(chirpdb.Invalid, match="whole number"):
        db.dedisperse(signal, 1, output="filterbank", channels=16.5)
    with pytest.raises(TypeError, match="ingest first"):
        db.filter(signal, np.ones(4096))


def test_a_stretch_of_a_band_at_a_range_of_dms(db, name, noise):
    signal = db.ingest(name, noise(1 << 16), freq_mhz=1400, bw_mhz=1)
    results = db.dedisperse(signal, "0.1:0.3:0.1", from_=0.01, duration=0.02, band=(1400, 1400.25)).results
    assert [r.name.split(".dm")[1].split(".voltage")[0] for r in results] == ["0.1", "0.2", "0.3"]
    assert {(len(r), r.freq_mhz, r.bw_mhz) for r in results} == {(5000, 1400.125, 0.25)}


def test_a_duration_of_zero_does_not_mean_all(db, name):
    signal = db.ingest(name, np.ones(1024, np.complex64))
    with pytest.raises(chirpdb.Invalid, match="duration is 0"):
        db.fft(signal, duration=0)
