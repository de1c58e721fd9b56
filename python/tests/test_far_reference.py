"""A reference frequency outside the band moves a result's start, and every export keeps a burst's time."""

import struct
from datetime import datetime

import numpy as np
import pytest

import chirpdb

SAMPLES, AT, DM, K = 1 << 14, 0.005, 100, 1 / 2.41e-4
MIDNIGHT = "2024-03-01T00:00:00Z"  # MJD 60370


@pytest.mark.parametrize("reference", [1e9, 1000])
def test_a_burst_keeps_its_time(cluster, db, noise, name, tmp_path, reference):
    u = np.fft.fftfreq(SAMPLES)
    turns = 1e6 * K * DM * (1400 + u) * (1 / 1400 - 1 / (1400 + u)) ** 2 - u * AT * 1e6
    db.ingest(
        name, noise(SAMPLES) + 1e4 * np.fft.ifft(np.exp(2j * np.pi * turns)), freq_mhz=1400, bw_mhz=1, start=MIDNIGHT
    )
    arrival = AT + K * DM * (reference**-2 - 1400**-2)
    options = {"reference": reference, "zap_time": "0.010:0.011"}
    voltages = db.dedisperse(name, DM, **options).result
    cluster.run("verify", voltages.ref)
    for file in "burst.dada", "burst.npy":
        cluster.run("export", voltages.ref, "-o", tmp_path / file)
        cluster.run("ingest", f"{name}.{file}", tmp_path / file)
        again = db[f"{name}.{file}"]
        start = (datetime.fromisoformat(again.start) - datetime.fromisoformat(MIDNIGHT)).total_seconds()
        assert start + abs(again[:]).argmax() / 1e6 == pytest.approx(arrival, abs=2e-6)
    lost = start + np.flatnonzero(voltages.weights[:] < 0.5)[[0, -1]] / 1e6
    assert lost == pytest.approx(arrival - AT + np.array([0.010, 0.011]), abs=3e-6)

    power = db.dedisperse(name, DM, output="filterbank", channels=4, average=1, **options).result
    cluster.run("export", power.ref, "-o", tmp_path / "burst.fil")
    header, values = (tmp_path / "burst.fil").read_bytes().split(b"HEADER_END")
    start = (struct.unpack_from("<d", header, header.index(b"tstart") + 6)[0] - 60370) * 86400
    brightest = np.frombuffer(values, "<f4").reshape(-1, 4).sum(axis=1).argmax()
    assert start + brightest * 4e-6 == pytest.approx(arrival, abs=5e-6)


def test_a_range_loses_nothing_to_its_reference(db, noise, name):
    db.ingest(name, noise(SAMPLES), freq_mhz=1400, bw_mhz=1)
    with pytest.raises(chirpdb.Invalid, match=r"lack 65% of .* as a list"):
        db.dedisperse(name, "0:5:5", reference=1e9)
    for dms, reference in ([0, 5], 1e9), ("0:5:5", 1400.5), ("0:5:5", 1401):
        assert min(map(len, db.dedisperse(name, dms, reference=reference).results)) > 0.99 * SAMPLES
