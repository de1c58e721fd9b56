"""What samples keep when they are fetched and stored again."""

import re

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import chirpdb

BAND = {"freq_mhz": 1400, "bw_mhz": 16, "start": "2025-01-01T00:00:00"}


@pytest.fixture(scope="module")
def project(db):
    db.add_project("copies")
    return "copies"


def test_an_append_of_equal_samples_says_how_to_store_them(db, name, noise):
    db.ingest(name, noise(1600), **BAND)
    zeros = np.zeros(1600, np.complex64)
    db.ingest(name, zeros, append=True)
    with pytest.raises(chirpdb.Exists) as refusal:
        db.ingest(name, zeros, append=True)
    (start,) = re.findall("start='(.*)'", str(refusal.value))
    for _ in range(2):  # with a start, a repeat is known for one
        assert len(db.ingest(name, zeros, append=True, start=start)) == 4800


@pytest.mark.parametrize("then", ["kept", "dropped", "purged"])
def test_a_copy_is_private_if_its_signal_has_become_so(db, name, noise, project, then):
    opened = db.ingest(name, noise(64), **BAND)
    early = opened[...]
    db.set(name, project=project)
    samples = opened[:8] if then == "purged" else early
    if then != "kept":
        db.drop(name, purge=then == "purged")
    assert db.ingest(f"{name}.copy", samples).project == project


def test_samples_that_are_private_for_good_join_no_signal_with_a_date(db, name, noise, project):
    secret = db.ingest(f"{name}.secret", noise(64), project=project)
    db.ingest(name, noise(64, seed=2), project=project, public_from="2020-01-01")
    with pytest.raises(chirpdb.Exists, match="until 2020"):
        db.ingest(name, secret[...], append=True)


def test_a_copy_of_a_listed_signal_keeps_its_gaps(db, name, noise):
    db.ingest(name, noise(1600), **BAND)
    whole = db.ingest(name, noise(1600, seed=2), append=True, start="2025-01-01T00:00:00.0002")
    (listed,) = db.list(name)
    assert_array_equal(db.ingest(f"{name}.copy", listed).weights, whole.weights)
    assert not np.all(whole.weights)


def test_a_copied_profile_keeps_its_length(db, name, noise):
    db.ingest(name, noise(160_000), **BAND)
    profile = db.dedisperse(name, 0.01, output="profile", period=1e-3, bins=8, subint=0.009).result
    copy = db.ingest(f"{name}.copy", profile)
    assert_allclose(copy.subint_seconds, profile.subint_seconds)
    assert copy.subint_seconds[-1] < 0.002
    with pytest.raises(chirpdb.Invalid, match="short sub-integration"):
        db.ingest(copy.name, 2 * profile[...], append=True)
