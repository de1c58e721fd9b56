"""What gaps that recur cost a fold."""

import warnings

import numpy as np
import pytest

SAMPLES, PERIOD = 1 << 17, 512
FOLD = {"output": "profile", "period": PERIOD / 1e6, "bins": 16}


def blanks(period):
    return [(start / 1e6, (start + 400) / 1e6) for start in range(100, SAMPLES - 400, period)]


@pytest.mark.parametrize("method", ["subbands", "transpose"])
def test_a_fold_that_is_mostly_cleared_warns(cluster, db, noise, name, method):
    db.ingest(name, noise(SAMPLES), freq_mhz=400, bw_mhz=1)
    with pytest.warns(UserWarning, match="of the valid data have no weight") as said:
        result = db.dedisperse(name, 126.3, channels=32, zap_time=blanks(PERIOD), method=method, **FOLD).result
    earlier = db.dedisperse(name, 126.3, channels=32, zap_time=blanks(PERIOD), definition=4, **FOLD).result
    lost = 1 - result.weights[:].sum() / earlier.weights[:].sum()
    assert float(str(said[0].message).split("%")[0]) == pytest.approx(100 * lost, abs=1)
    assert cluster.run("info", result.ref)["made_by"]["left_out"]["warning"] == str(said[0].message)
    with warnings.catch_warnings(action="error"):
        db.dedisperse(name, 126.3, channels=32, zap_time=blanks(7919), method=method, **FOLD)


def test_noise_folds_flat_through_a_response_with_echoes(db, noise, name):
    period = 4096
    db.ingest(name, noise(8 * SAMPLES), freq_mhz=400, bw_mhz=1)
    ripple = 1 + 0.9 * np.cos(2 * np.pi * 512 * np.fft.fftfreq(8 * SAMPLES))
    response = db.ingest(f"{name}.ripple", ripple, kind="spectrum")
    lost = [(start / 1e6, (start + 1024) / 1e6) for start in range(0, 8 * SAMPLES, period)]
    result = db.filter(name, response, dm=0, zap_time=lost, output="profile", period=period / 1e6, bins=16).result
    values = result[:][result.weights[:] > 0]
    assert values.min() > 0.97 * values.max()
