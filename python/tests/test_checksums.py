"""A bit that flips between the client and the disks is caught, and what it was in is sent again."""

import io

import numpy as np
import pytest

import chirpdb


@pytest.fixture
def flip(db, monkeypatch):
    """Return a function that has the next batch or piece arrive with a bit flipped in one of its parts."""
    call, due = db._cluster.connections.call, []

    def flipping(address, method, path, body, check=None):
        if due and path.startswith(("/v1/ingest/batch", "/v1/load/piece")):
            body = [bytearray(part) for part in body]
            body[due.pop()][-3] ^= 1
        return call(address, method, path, body, check)

    monkeypatch.setattr(db._cluster.connections, "call", flipping)
    yield due.append
    assert not due


@pytest.mark.parametrize("part", [0, 1], ids=["line", "samples"])
def test_a_flipped_bit_is_not_stored(db, name, noise, flip, part):
    data = noise(1000, 2, 1)
    flip(part)
    db.ingest(name, data)
    flip(part)
    db.ingest(name, 2 * data, append=True)
    db.dump(name, dump := io.BytesIO())
    flip(part)
    loaded = db.load(io.BytesIO(dump.getvalue()), name + "_loaded")
    np.testing.assert_array_equal(loaded[:], np.concatenate([data, 2 * data]))


def test_samples_that_change_while_they_are_sent_are_refused(db, name, noise, monkeypatch):
    call, data = db._cluster.connections.call, noise(1000).copy()

    def changing(address, method, path, body, check=None):
        if path.startswith("/v1/ingest/batch"):
            data[0] = 0
        return call(address, method, path, body, check)

    monkeypatch.setattr(db._cluster.connections, "call", changing)
    with pytest.raises(chirpdb.Corrupt, match="changed while"):
        db.ingest(name, data)
    assert db[name].info["samples"] == 0
    db.drop(name)
