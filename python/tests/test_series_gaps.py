"""A search's series have no weight where they have no data."""

import numpy as np


def test_a_zapped_time_and_a_wide_channels_ramps_have_no_weight(db, noise, name):
    db.ingest(name, noise(1 << 19, 1, 1), freq_mhz=400, bw_mhz=1)
    series = db.search(name, "100:101:1", output="series", channels=1, zap_time=[(0.2, 0.25)], into=f"{name}.s").result
    zero, weighed = series[:] == 0, series.weights[:] > 0
    assert zero[~weighed].all()
    assert 0.05 * series.sample_rate_hz * 2 < (~weighed).sum() < 0.1 * series.sample_rate_hz * 2
    assert np.mean(zero[weighed]) < 0.04
