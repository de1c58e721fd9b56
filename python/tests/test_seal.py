import numpy as np
import pytest
from conftest import LocalCluster

import chirpdb


@pytest.fixture
def wide(tmp_path):
    local = LocalCluster(tmp_path)
    local.run("cluster", "start", "--nodes", 8, "--segments-per-node", 1, "--memory", "256MiB", "--tick", "200ms")
    with chirpdb.connect(tmp_path) as client:
        yield client
    local.run("cluster", "stop")


def test_a_sealed_recording_reads_as_before(wide, noise):
    samples = noise(200_000, 1, 1)
    wide.ingest("a", samples, freq_mhz=1400, bw_mhz=16)
    assert "spare_until" in wide.seal("a").info["seal"]
    sealed = wide.seal("a", free_spare=True)
    assert sealed.sealed and sealed.info["seal"] == {"data": 4, "parity": 2, "proven": True}
    np.testing.assert_array_equal(sealed[:], samples)
