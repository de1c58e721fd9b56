"""Jobs on a recording in progress."""

import subprocess
import time

import numpy as np
import pytest
from conftest import BINARY
from numpy.testing import assert_array_equal

import chirpdb

JOBS = [
    {"method": "transpose", "edges": "wrap"},
    {"method": "subbands", "edges": "pad", "placement": "cache"},
    {"output": "profile", "period": 0.01, "channels": 16, "edges": "pad"},
]


def test_a_job_takes_what_has_arrived_and_keeps_to_that(db, cluster, tmp_path):
    cluster.run("generate", "-o", tmp_path / "live.dada", "--samples", 20 << 20, "--dm", 5)
    recorded = (tmp_path / "live.dada").read_bytes()
    command = [BINARY, "--cluster", cluster.directory, "ingest", "live", "-"]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as recorder:
        recorder.stdin.write(recorded[: 20 << 20])
        recorder.stdin.flush()
        while "live" not in db or len(db["live"]) == 0:
            assert recorder.poll() is None
            time.sleep(0.02)
        with pytest.raises(chirpdb.Invalid, match="--so-far"):
            db.dedisperse("live", 5)
        with pytest.raises(chirpdb.Invalid, match="still being ingested"):
            db.dedisperse("live", 5, so_far=True, placement="rebalance")
        jobs = [db.submit("dedisperse", "live", dm=5, so_far=True, key=f"live{i}", **o) for i, o in enumerate(JOBS)]
        recorder.stdin.write(recorded[20 << 20 :])
    assert recorder.returncode == 0
    assert db.submit("dedisperse", "live", dm=5, so_far=True, key="live0", **JOBS[0]).id == jobs[0].id
    for job, options in zip(jobs, JOBS, strict=True):
        taken = job.wait().info["input_samples"]
        assert 0 < taken < 10 << 20
        beginning = db.ingest(f"live.{taken}", db["live"][:taken], like="live")
        own = db.dedisperse(beginning, 5, **options).result[:]
        for result in job.result, db.remake(job.result).result:
            assert np.linalg.norm(result[:] - own) < 4e-6 * np.linalg.norm(own)
    cluster.run("verify", job.result.ref)
    assert cluster.run("sql", f"SELECT input_samples FROM versions WHERE job = '{job.id}'") == [
        {"input_samples": taken}
    ]


def test_a_scan_in_progress_has_only_the_gaps_that_it_had_when_it_was_opened(db, name, noise):
    band = {"freq_mhz": 1400, "bw_mhz": 1}
    db.ingest(name, noise(1000), start="2025-01-01T00:00:00", **band)
    db.ingest(name, noise(1000, seed=2), append=True, start="2025-01-01T00:00:00.002")
    whole = db.ingest(name, noise(1000, seed=3), append=True, start="2025-01-01T00:00:00.004")
    earlier = chirpdb.Signal(whole._cluster, whole.info | {"open": True, "samples": 3000})
    assert [(gap["from"], gap["to"]) for gap in earlier.gaps()] == [(1000, 2000)]
    assert_array_equal(db.ingest(f"{name}.copy", earlier[:]).weights, whole.weights[:3000])
