import numpy as np
import pytest

import chirpdb


def series_beside_a_carrier(db, name, amplitude):
    samples = 1 << 18
    carrier = amplitude * np.cos(2 * np.pi * 0.1234567 * np.arange(samples))
    recording = np.random.default_rng(1).normal(size=samples) + carrier
    db.ingest(name, recording.astype(np.float32).reshape(-1, 1, 1), freq_mhz=400, bw_mhz=1)
    at = 399.5 + 2 * 0.1234567
    return db.search(
        name, "0:3:1", output="series", channels=8, zap_band=[(at - 0.02, at + 0.02)], into=f"{name}.series"
    )


@pytest.mark.parametrize("amplitude", [100, 100_000])
def test_series_are_within_their_tolerance_beside_a_carrier_that_is_left_out(cluster, db, name, amplitude):
    series_beside_a_carrier(db, name, amplitude)
    cluster.run("verify", f"{name}.series")  # which asserts that it passes


def test_a_mostly_empty_channel_is_refused_with_a_remedy_that_works(cluster, db, noise, name):
    samples = 1 << 18
    filled = np.fft.ifft(np.fft.fft(noise(samples)) * (abs(np.fft.fftfreq(samples)) < 0.2))
    db.ingest(name, filled, freq_mhz=400, bw_mhz=1)
    with pytest.raises(chirpdb.Invalid, match="give the filled part as --band"):
        db.search(name, "0:3:1")
    cluster.run("verify", db.search(name, "0:3:1", band=(399.8, 400.2), output="series").result.ref)


def test_a_carrier_outside_the_band_widens_no_listed_time_twice(cluster, db, noise, name):
    samples = 1 << 18
    carrier = np.exp(2j * np.pi * 0.4 * np.arange(samples))
    shares = []
    for listed in "0.1:0.101", "0.1:0.101,0.2:0.201":
        signal = db.ingest(f"{name}.{len(shares)}", noise(samples) + 1000 * carrier, freq_mhz=400, bw_mhz=1)
        job = db.search(signal, "0:3:1", band=(399.75, 400.25), zap_time=listed, output="series")
        cluster.run("verify", job.result.ref)
        shares.append(job.info["left_out"]["share"])
    assert (shares[1] - shares[0]) * samples / 2 <= 500 + 2 * (
        512 + 256
    )  # the time, and two blocks and a part on each side
