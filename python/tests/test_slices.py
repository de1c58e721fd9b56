import random

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from chirpdb import read
from chirpdb.connection import Connections


def random_index(rng, shape):
    def axis(size):
        if rng.random() < 0.25:
            return rng.randrange(-size, size)
        start, stop = (rng.choice([None, rng.randint(-size - 2, size + 2)]) for _ in range(2))
        return slice(start, stop, rng.choice([None, None, 1, -1, 2, -3, 7, 130, -1000, size + 1]))

    key = [axis(size) for size in shape]
    at = rng.randint(0, 3)
    if rng.random() < 0.3:
        key[at : rng.randint(at, 3)] = [...]
    elif rng.random() < 0.2:
        del key[at:]
    if rng.random() < 0.1:
        key.insert(rng.randint(0, len(key)), None)
    return tuple(key)


def assert_slices_like(signal, array, draws):
    rng = random.Random(1)
    for key in [(...,), *(random_index(rng, array.shape) for _ in range(draws))]:
        got, want = signal[key], array[key]
        assert type(got) is type(want), key
        assert_array_equal(got, want, err_msg=str(key), strict=True)


@pytest.fixture(params=["whole", "in-parts"])
def parts(request, monkeypatch):
    """Small parts take a small signal down the paths of a large one."""
    if request.param == "in-parts":
        monkeypatch.setattr(read, "LEAST_PART", 30_000)
        monkeypatch.setattr(read, "MOST_PART", 70_000)
        monkeypatch.setattr(read, "STREAM_GAP", 5_000)


@pytest.mark.parametrize("dtype", ["i1", "i2", "f4"])
@pytest.mark.parametrize("pairs", [False, True])
def test_any_basic_index_gives_what_numpy_does(db, name, parts, dtype, pairs):
    data = np.random.default_rng(1).integers(-128, 128, (12_001, 5, 2) + (2,) * pairs).astype(dtype)
    want = data.astype("f4").view("c8")[..., 0] if pairs else data.astype("f4")
    assert_slices_like(db.ingest(name, data), want, 40)


def test_a_striped_result_slices_like_any_other(db, name, noise, cluster, tmp_path, monkeypatch):
    # Left to choose, the planner may give the whole stream to one task.
    result = db.fft(db.ingest(name, noise(3 << 19)), method="transpose", placement="spread", width=3).result
    assert result.info["stride"] > 0
    cluster.run("export", result.ref, "-o", tmp_path / "whole.npy")
    monkeypatch.setattr(read, "LEAST_PART", 100_000)
    assert_slices_like(result, np.load(tmp_path / "whole.npy"), 80)


def test_a_slice_fetches_little_more_than_it_selects(db, name, noise, monkeypatch):
    signal = db.ingest(name, noise(100_000, 4, 2))
    fetched, fetch = [], Connections.fetch
    monkeypatch.setattr(Connections, "fetch", lambda *args: fetched.append(len(args[3])) or fetch(*args))
    for key in [np.s_[500:600], np.s_[:, 2, 1], np.s_[::1000], np.s_[:, ::-3, 0]]:
        fetched.clear()
        assert signal[key].nbytes == sum(fetched), key


@pytest.mark.parametrize("key", [10, -11, (0, 1), (0, 0, 0, 0), (..., ...), [0], True, 1.0, "x", np.arange(2)])
def test_other_indices_are_refused(db, key):
    with pytest.raises(IndexError):
        db.ingest("ten", np.arange(10))[key]
