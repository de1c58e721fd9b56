"""Bursts are rotated here with NumPy, and must come back."""

import re
import shutil
import subprocess

import numpy as np
import pytest

import chirpdb

MHZ, BW, SAMPLES, BURST = 1400, 64, 1 << 17, slice(60_000, 70_000)
GAIN, DEGREES, NANOSECONDS = 1.3, 50, 12


def record(db, name, sky, rm, sideband, circular=False):
    """Store X and Y after Faraday rotation and an unequal pair of feeds."""
    mhz = MHZ + BW * np.fft.fftfreq(len(sky))
    angle, (x, y) = rm * (299.792458 / mhz) ** 2, np.fft.fft(sky.T)
    x, y = x * np.cos(angle) - y * np.sin(angle), x * np.sin(angle) + y * np.cos(angle)
    if circular:
        x, y = (x - 1j * y) / 2**0.5, (x + 1j * y) / 2**0.5
    y = y * GAIN * np.exp(1j * np.radians(DEGREES) - 2j * np.pi * (mhz - MHZ) * NANOSECONDS / 1e3)
    samples = np.fft.ifft([x, y]).T[:, None]
    header = {"FD_POLN": "CIRC" if circular else "LIN", "TELESCOPE": "PKS", "SOURCE": "FRB"}
    where = {"freq_mhz": MHZ, "bw_mhz": sideband * BW, "start": "2024-05-01T00:00:00", "header": header}
    return db.ingest(name, samples if sideband > 0 else samples.conj(), **where)


FEEDS = {"feed_gain": GAIN, "feed_phase": DEGREES, "feed_delay": NANOSECONDS}


@pytest.mark.parametrize("sideband", [1, -1])
def test_a_burst_keeps_its_linear_fraction_at_a_quarter_microsecond(db, cluster, name, noise, sideband):
    sky = np.zeros((SAMPLES, 2), complex)
    sky[BURST] = noise(10_000, 2) * [1, 0.1]
    scan, (xx, yy) = record(db, name, sky, 20_000, sideband), (abs(sky) ** 2).sum(0)

    def linear_fraction(**options):
        made = db.dedisperse(
            scan, 0, output="filterbank", channels=16, average=1, products=4, **FEEDS, **options
        ).result
        assert made.sample_rate_hz == 4e6
        cluster.run("verify", made.ref)
        pp, qq, re, _ = made[:].sum(0).T
        return np.hypot(pp - qq, 2 * re).sum() / (pp + qq).sum()

    assert linear_fraction() < 0.25
    assert linear_fraction(rm=20_000) == pytest.approx((xx - yy) / (xx + yy), rel=0.002)
    feeds = ", ".join(f"{key} = {value}" for key, value in FEEDS.items())
    cluster.run("sql", f'DEDISPERSE "{name}" WITH (dm = 0, rm = 20000, edges = pad, {feeds}) INTO "{name}.back"')
    back = db[f"{name}.back"][:, 0]
    assert np.linalg.norm((back if sideband > 0 else back.conj()) - sky) ** 2 < 0.003 * (xx + yy)
    with pytest.raises(chirpdb.Invalid, match="one for each"):
        db.dedisperse(scan, 0, feed_gain=[1, 2])


@pytest.mark.skipif(not shutil.which("rmfit"), reason="needs PSRCHIVE")
@pytest.mark.parametrize("sideband", [1, -1])
@pytest.mark.parametrize("circular", [False, True])
def test_rmfit_finds_what_is_left(db, cluster, name, noise, tmp_path, sideband, circular):
    sky = noise(1 << 20, 2)
    sky[:, 0] *= 1 + 5 * (np.arange(1 << 20) % 64_000 // 4000 == 8)
    scan = record(db, name, sky, 300, sideband, circular)
    options = {"output": "profile", "period": 0.001, "bins": 64, "channels": 32, "products": 4}
    cluster.run("export", db.dedisperse(scan, 0, rm=200, **options, **FEEDS).result.ref, "-o", tmp_path / "left.ar")
    said = subprocess.run(["rmfit", "-m", "-600,600,241", "left.ar"], cwd=tmp_path, capture_output=True, text=True)
    best = re.search(r"Best RM is: *(\S+)", said.stdout + said.stderr)
    assert best, said
    print("rmfit", sideband, circular, best[1])
    assert float(best[1]) == pytest.approx(100, abs=10)
