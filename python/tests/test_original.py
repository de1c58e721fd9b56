"""Ingesting an original again restores the rows that it lost."""

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import chirpdb


def test_the_original_heals_the_second_of_two_like_scans(db, cluster, name):
    before = set(cluster.directory.rglob("*"))
    scans = np.random.default_rng(18).standard_normal((3, 1000), np.float32)
    for i, scan in enumerate(scans):
        signal = db.ingest(name, scan, append=i > 0)
    for file in set(cluster.directory.rglob("*")) - before:
        if len(file.name) == 33 and file.read_bytes()[:64] in (scans[0][:16].tobytes(), scans[1][:16].tobytes()):
            file.unlink()
    with pytest.raises(chirpdb.Exists, match="differ"):
        db.ingest(name, -scans[0])
    db.ingest(name, scans[1])
    db.ingest(name, scans[0])
    assert_array_equal(signal[:, 0, 0], scans.ravel())


@pytest.mark.parametrize("freq_mhz", [1400, 700])
def test_the_original_heals_an_amendment_by_either_description(db, cluster, name, freq_mhz):
    before = set(cluster.directory.rglob("*"))
    scan = np.random.default_rng(freq_mhz).standard_normal(1000, np.float32)
    first = db.ingest(name, scan, freq_mhz=1400, bw_mhz=1)
    amended = db.amend(name, freq_mhz=700)
    db.drop(first)
    for file in set(cluster.directory.rglob("*")) - before:
        if len(file.name) == 33 and file.read_bytes()[:64] == scan[:16].tobytes():
            file.unlink()
    with pytest.raises(chirpdb.Exists, match="differ"):
        db.ingest(name, -scan, freq_mhz=freq_mhz, bw_mhz=1)
    assert db.ingest(name, scan, freq_mhz=freq_mhz, bw_mhz=1).ref == amended.ref
    assert_array_equal(amended[:, 0, 0], scan)
