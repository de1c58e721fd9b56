"""A complex response may move a recording's gaps in time."""

import numpy as np
import pytest

import chirpdb


def test_the_result_is_verified_and_read_but_has_no_weights(cluster, db, noise, name, tmp_path):
    db.ingest(name, noise(1 << 14, 1, 1), freq_mhz=1400, bw_mhz=1)
    db.ingest(f"{name}.delay", np.exp(-2j * np.pi * np.arange(1 << 14) / 16).astype(np.complex64))
    cluster.run("filter", name, "--response", f"{name}.delay", "--zap-time", "0.005:0.006", "--into", f"{name}.late")
    cluster.run("verify", f"{name}.late")
    cluster.run("remake", f"{name}.late")
    cluster.run("export", f"{name}.late", "-o", tmp_path / "late.npy")
    cluster.run("export", f"{name}.late", "-o", tmp_path / "late.dada")
    cluster.run("plot", f"{name}.late", "-o", tmp_path / "late.png")
    with pytest.raises(chirpdb.Invalid, match="complex response"):
        db[f"{name}.late"].weights[:]
