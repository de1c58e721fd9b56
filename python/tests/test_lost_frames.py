"""VDIF with a thread for each polarisation, many channels in a frame, and a fifth of its frames lost."""

import struct

import numpy as np
import pytest

CHANNELS, STEPS = 256, 2048


@pytest.fixture(scope="module")
def lost(cluster, tmp_path_factory):
    """Store it as the signals `wide` and `wide_lower`, and return where they have gaps."""
    random = np.random.default_rng(260)
    lost = random.random((STEPS, 2)) < 0.2
    lost[[0, -1]] = False
    path = tmp_path_factory.mktemp("vdif") / "wide.vdif"
    with path.open("wb") as file:
        for step, pol in np.argwhere(~lost).tolist():
            shape, coding = 8 << 24 | (32 + 2 * CHANNELS) // 8, 1 << 31 | 7 << 26 | pol << 16
            valid = 2**64 - 1 - (step == pol == 0)  # a bit for each four channels
            file.write(struct.pack("<6IQ", 5220000, 40 << 24 | step, shape, coding, 0x4400000, 0xACABFEED, valid))
            file.write(random.integers(64, 192, 2 * CHANNELS, np.uint8).tobytes())
    for name, freq, bw in ("wide", 600, 100), ("wide_lower", 700, -100):
        cluster.run("ingest", name, path, "--freq", freq, "--bw", bw, "--sample-rate", 390625, "--npol", 2)
    gaps = np.repeat(lost[:, None], CHANNELS, axis=1)
    gaps[0, :4, 0] = True
    return gaps


def listed(signal):
    """Return how many of a signal's gaps each sample is in."""
    counts = np.zeros((signal.shape[0], 2 * signal.shape[1]), int)
    gaps = signal.gaps()
    for gap in gaps:
        counts[gap["from"] : gap["to"], gap["stream"] : gap["stream"] + gap["streams"]] += 1
    assert signal.info["gap_samples"] == counts.sum()
    return counts.reshape(signal.shape)


def test_only_the_lost_frames_are_gaps(db, lost):
    assert ((db["wide"][:] == 0) == lost).all()
    assert (listed(db["wide"]) == lost).all()
    gaps = db["wide"].gaps()
    assert (db["wide"].info["gap_count"], db["wide"].info["gaps"]) == (len(gaps), gaps[:100])


def test_every_kind_of_copy_keeps_them(db, cluster, lost, tmp_path):
    db.ingest("wide_array", db["wide"])
    cluster.run("export", "wide", "-o", tmp_path / "wide.npy")
    cluster.run("ingest", "wide_file", tmp_path / "wide.npy")
    cluster.run("dump", "wide", "-o", tmp_path / "wide.dump")
    cluster.run("load", "wide_load", tmp_path / "wide.dump")
    cluster.run("redistribute", "wide_load", "--distributed-by", "stream")
    for copy in "wide_array", "wide_file", "wide_load":
        assert (np.asarray(db[copy][:]) == db["wide"][:]).all(), copy
        assert (listed(db[copy]) == lost).all(), copy


def test_a_join_keeps_them_in_their_polarisation(db, cluster, lost):
    cluster.run("join", "wide_join", "wide", "wide_lower")
    assert (listed(db["wide_join"]) == np.concatenate([lost, lost[:, ::-1]], axis=1)).all()


@pytest.mark.parametrize("options", [(), ("--output", "filterbank", "--average", 16, "--products", 4)])
def test_a_job_weighs_them(cluster, lost, name, options):
    cluster.run("dedisperse", "wide", "--band", "560:563", "--dm", 0.5, "--into", name, *options)
    cluster.run("verify", name)


def test_a_result_inherits_them(db, cluster, lost, name):
    cluster.run("dedisperse", "wide", "--dm", 0, "--into", name)
    assert ((np.asarray(db[name].weights[:]) == 0) == lost).all()
