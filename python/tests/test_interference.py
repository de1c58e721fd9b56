"""Interference is left out within a job, and the job says how much."""

import numpy as np
import pytest

import chirpdb


@pytest.fixture(scope="module")
def spoilt(cluster, tmp_path_factory):
    """A faint pulsar for a quarter of a second, with a carrier and mains impulses."""
    path = tmp_path_factory.mktemp("spoilt") / "spoilt.dada"
    options = ["--samples", 1 << 20, "--bw", 4, "--dm", 30, "--period", 0.0073, "--brightness", 0.0003]
    cluster.run("generate", "-o", path, *options, "--carrier", 2, "--mains", 10)
    cluster.run("ingest", "spoilt", path)
    return "spoilt"


@pytest.mark.parametrize("method", ["subbands", "transpose"])
def test_profile_is_flat_again(cluster, db, spoilt, name, method):
    job = db.dedisperse(spoilt, dm=30, output="profile", period=0.015, bins=64, sk=True, method=method, into=name)
    assert job.info["left_out"]["impulses"] == pytest.approx(0.042, abs=0.004)
    assert job.result[...].max() < 1.05 * 288
    cluster.run("verify", name)


def test_voltages_keep_what_was_blanked_as_gaps(cluster, db, spoilt, name):
    job = db.dedisperse(spoilt, dm=30, sk=True, zap_time=[(0.005, 0.006)], zap_band=[(1399, 1399.1)], into=name)
    left_out = job.info["left_out"]
    assert left_out["listed"] == pytest.approx(0.004 + 0.025 + 0.005, abs=0.002)
    assert left_out["steady"] == pytest.approx(0.015, abs=0.005)
    assert len(job.result.gaps()) >= 27
    guards = 2 * 256 / (1 << 20)  # a block on each side of the listed time
    assert 1 - np.mean(job.result.weights[...]) == pytest.approx(left_out["impulses"] + 0.004 + guards, abs=0.001)
    assert cluster.run("info", name)["made_by"]["left_out"] == left_out
    cluster.run("verify", name)


def test_what_keeps_step_with_the_fold_is_warned_of(db, spoilt, name):
    with pytest.warns(UserWarning, match="near phase 0.3"):
        db.dedisperse(spoilt, dm=0, output="profile", period=0.01, bins=64, sk=True, into=name)


def test_bad_lists_are_refused(db, spoilt):
    for options in ({"zap_band": (1, 2)}, {"zap_band": "2:1"}, {"zap_time": [("now", 2)]}):
        with pytest.raises(chirpdb.Invalid):
            db.dedisperse(spoilt, dm=30, **options)


def test_sql_says_what_was_left_out(cluster, spoilt, name):
    options = "dm = 30, output = profile, period = 0.015, bins = 64, channels = 64, sk = true, zap_band = '1398:1399'"
    (row,) = cluster.run("sql", f"DEDISPERSE {spoilt} WITH ({options}) INTO {name}")
    assert 0.3 < float(row["left_out"]) < 0.4
    assert not row["warning"]
    cluster.run("verify", name)
