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
