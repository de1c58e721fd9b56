"""dask, xarray and astropy, which are optional."""

import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import chirpdb

BAND = {"freq_mhz": 1400, "bw_mhz": -4}


@pytest.fixture
def reads(monkeypatch):
    """The number of samples in each fetch."""
    counts, fetch = [], chirpdb.Signal.__getitem__

    def counted(signal, key):
        samples = fetch(signal, key)
        counts.append(samples.size)
        return samples

    monkeypatch.setattr(chirpdb.Signal, "__getitem__", counted)
    return counts


def test_none_of_them_is_imported_unasked():
    code = "import sys, chirpdb; assert not {'dask', 'xarray', 'astropy'} & sys.modules.keys()"
    subprocess.run([sys.executable, "-c", code], cwd=Path(chirpdb.__file__).parents[1], check=True)


def test_dask_fetches_only_the_chunks_that_it_computes(db, noise, name, reads):
    dask = pytest.importorskip("dask.array")
    data = noise(4000, 4, 2)
    signal = db.ingest(name, data, **BAND)
    lazy = signal.to_dask((1000, -1, -1))
    power = (abs(lazy) ** 2).mean(axis=0)
    assert not reads
    np.testing.assert_array_equal(lazy[1500:1600, [3, 0]].compute(), data[1500:1600, [3, 0]])
    assert 0 < sum(reads) <= data[:1000].size
    np.testing.assert_allclose(power.compute(), (abs(data) ** 2).mean(axis=0), rtol=1e-4)
    np.testing.assert_array_equal(dask.from_array(signal).compute(), data)
    assert signal.weights.to_dask().name != signal.to_dask().name == db[name].to_dask().name


def test_xarray_has_times_and_frequencies(db, noise, name, reads):
    pytest.importorskip("dask.array")
    pytest.importorskip("xarray")
    data = noise(4000, 4, 2)
    signal = db.ingest(name, data, header={"SOURCE": "B1937+21"}, **BAND)
    array = signal.to_xarray()
    profile = db.dedisperse(signal, 0.1, output="profile", period=1e-4, bins=8, subint=1e-3).result
    folded = profile.to_xarray()
    assert not reads and array.time.chunks and array.attrs["SOURCE"] == "B1937+21"
    part = array.isel(sample=slice(100, 200)).swap_dims(channel="freq_mhz").sel(freq_mhz=1400.5)
    np.testing.assert_array_equal(part, data[100:200, 1])
    np.testing.assert_allclose(part.time, np.arange(100, 200) / 1e6)
    assert folded.dims == ("subint", "phase", "channel", "pol")
    np.testing.assert_array_equal(folded[2], profile[16:24])


def test_astropy_times_and_quantities_mean_what_plain_ones_do(db, noise, name):
    u = pytest.importorskip("astropy.units")
    from astropy.coordinates import SkyCoord
    from astropy.time import Time, TimeDelta
    from astropy.utils import iers

    iers.conf.auto_download, iers.conf.auto_max_age = False, None
    start = Time("2024-05-01T12:00:37.123456789", scale="tai")
    header = {"RA": "19:39:38.56", "DEC": "+21:34:59.1"}
    signal = db.ingest(name, noise(1 << 15, 4), freq_mhz=1.4 * u.GHz, bw_mhz=4000 * u.kHz, start=start, header=header)
    assert (signal.start, signal.freq_mhz, signal.bw_mhz) == ("2024-05-01T12:00:00.123456789Z", 1400, 4)

    plain = db.dedisperse(signal, 2, from_=0.01, duration=0.005, band=(1398, 1400)).result
    for from_ in start + 10 * u.ms, 10 * u.ms:
        options = {"duration": TimeDelta(5 * u.ms), "band": [1.398, 1.4] * u.GHz, "keep": 1 * u.h}
        job = db.dedisperse(signal, 2 * u.pc / u.cm**3, from_=from_, **options)
        assert (job.result.start, job.result.shape) == (plain.start, plain.shape)
        assert job.info["request"]["keep_seconds"] == 3600
    with pytest.raises(chirpdb.Invalid, match="give it in s"):
        db.dedisperse(signal, 2, duration=5 * u.MHz)

    pulsar = SkyCoord(57.509 * u.deg, -0.290 * u.deg, frame="galactic")
    found = db.list(name, kind="recording", near=pulsar, radius=1 * u.arcmin, since=start, until=start + 1 * u.s)
    assert [each.ref for each in found] == [signal.ref]
