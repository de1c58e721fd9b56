import blimpy
import numpy as np
import pytest


@pytest.mark.parametrize("bw", [16, -16])
def test_blimpy_finds_the_pulse_and_the_tone(db, cluster, name, noise, tmp_path, bw):
    """A pulse is dispersed here, with numpy alone, and a tone marks one channel."""
    n, rate, centre, dm, pulse, tone = 1 << 18, 16e6, 1400.0, 30.0, 150_000, 1403.25
    sideband = np.sign(bw)
    sky = np.fft.fftfreq(n, 1e6 / rate)  # MHz from the centre
    burst = np.zeros(n, complex)
    burst[pulse - 32 : pulse + 32] = 30 * noise(64, seed=3)
    delay_phase = 2e6 * np.pi * dm / 2.41e-4 * sky**2 / (centre**2 * (centre + sky))
    x = np.fft.ifft(np.fft.fft(burst) * np.exp(1j * delay_phase)) + noise(n)
    x += np.exp(2e6j * np.pi * (tone - centre) * np.arange(n) / rate)
    recorded = x if sideband > 0 else x.conj()
    signal = db.ingest(name, recorded, freq_mhz=centre, bw_mhz=bw, start="2020-01-01T00:00:00", header={"SOURCE": "B1"})
    result = db.dedisperse(signal, dm, output="filterbank", channels=32, average=4).result
    cluster.run("export", result.ref, "-o", tmp_path / "pulse.fil")

    file = blimpy.Waterfall(str(tmp_path / "pulse.fil"))
    header, power = file.header, file.data[:, 0, :]
    assert (header["source_name"], header["nchans"], header["foff"]) == ("B1", 32, -0.5)
    assert header["fch1"] + header["foff"] * power.mean(axis=0).argmax() == pytest.approx(tone, abs=0.26)
    first = (header["tstart"] - 58849) * 86400
    for half in np.split(power, 2, axis=1):
        assert first + header["tsamp"] * half.sum(axis=1).argmax() == pytest.approx(pulse / rate, abs=header["tsamp"])
