import datetime

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import chirpdb


def interrupt(done, total):
    if done:
        raise KeyboardInterrupt


@pytest.mark.parametrize("dtype", ["?", "u1", ">i2", "u2", "i8", "f2", ">f4", "f8", ">c8", "c16"])
def test_any_numeric_array_comes_back(db, name, dtype):
    data = np.arange(6000).reshape(2, 3, 1000).astype(dtype).T[::-2]
    signal = db.ingest(name, data)
    assert_array_equal(np.asarray(signal), data.astype(signal.dtype), strict=True)


def test_it_stores_what_the_command_would(db, cluster, name, noise, tmp_path):
    data = noise(70_001, 3, 2)
    np.save(tmp_path / "x.npy", data)
    cluster.run("ingest", name + ".cli", tmp_path / "x.npy", "--freq", 1400, "--bw", -48)
    ours, theirs = db.ingest(name, data, freq_mhz=np.float32(1400), bw_mhz=-48), db[name + ".cli"]
    assert db.check(ours)["checksum"] == theirs.info["checksum"]
    assert ours.sample_rate_hz == theirs.sample_rate_hz == 16e6
    assert_array_equal(ours.frequencies_mhz, [1416, 1400, 1384])


@pytest.mark.parametrize(
    "start",
    [
        "2013-07-02T01:39:00",
        np.datetime64("2013-07-02T01:39"),
        datetime.datetime(2013, 7, 2, 1, 39),
        datetime.datetime.fromisoformat("2013-07-02T11:39+10:00"),
    ],
)
def test_start_times_are_utc(db, start):
    assert db.ingest("started", [1, 2], start=start).start == "2013-07-02T01:39:00Z"
    db.drop("started")


def test_only_the_same_array_resumes(db, name, noise):
    data = noise(1 << 22)  # more batches than are sent at once
    with pytest.raises(KeyboardInterrupt):
        db.ingest(name, data, progress=interrupt)
    assert db[name].open
    other = data.copy()
    other[654_321] += 1
    with pytest.raises(chirpdb.Exists):
        db.ingest(name, other)
    seen = []
    signal = db.ingest(name, data, progress=lambda done, total: seen.append(done / total))
    assert 0 < seen[0] < 1 == seen[-1]
    assert_array_equal(signal[:, 0, 0], data)
    assert db.ingest(name, data).version == signal.version


def test_each_append_adds_its_samples_once(db, name, noise):
    data = noise(1 << 19)
    first = db.ingest(name, data, freq_mhz=1400, bw_mhz=16, start="2020-01-01T00:00:00")
    with pytest.raises(KeyboardInterrupt):
        db.ingest(name, -data, append=True, progress=interrupt)
    db.ingest(name, -data, append=True)
    third = db.ingest(name, -data, append=True, start="2020-01-01T00:00:00.065536")
    assert_array_equal(third[:, 0, 0], np.concatenate([data, -data, -data]))
    assert_array_equal(first[:, 0, 0], data)
    assert [s.version for s in db.list(name, versions=True)] == [1, 2, 3]
    db.drop(first)
    assert [s.version for s in db.list(name, versions=True)] == [2, 3]


@pytest.mark.parametrize("failure", [chirpdb.Unavailable, KeyboardInterrupt])
def test_an_append_that_closed_unheard_is_not_added_again(db, cluster, name, monkeypatch, failure):
    call = db._cluster.call

    def deaf(method, path, *args, **query):
        reply = call(method, path, *args, **query)
        if path == "/v1/ingest/close":
            raise failure("the reply was lost")
        return reply

    def append_unheard(data):
        with monkeypatch.context() as patch, pytest.raises(failure):
            patch.setattr(db._cluster, "call", deaf)
            db.ingest(name, data, append=True)

    db.ingest(name, [1, 2])
    for data in [3, 4], [7], [3, 4]:
        append_unheard(data)
        with chirpdb.connect(cluster.directory) as rerun, pytest.raises(chirpdb.Exists, match="already ends"):
            rerun.ingest(name, data, append=True)
    append_unheard([5])
    assert_array_equal(db.ingest(name, [6], append=True)[:, 0, 0], [1, 2, 3, 4, 7, 3, 4, 5, 6])


@pytest.mark.parametrize(
    ("data", "options"),
    [
        ([], {}),
        (3.0, {}),
        (["a"], {}),
        (np.zeros((2, 2, 2, 3)), {}),
        ([1, 1e300], {}),
        ([0, -1e-50], {}),
        ([1e-42j], {}),
        ([2**24 + 1], {}),
        (np.array([2**63 - 1]), {}),
        (np.array([2**32 - 1], ">u4"), {}),
        ([1], {"header": {"DEDISPERSED_DM": "much"}}),
        (np.ma.masked_equal([1, 2], 2), {}),
        ([1], {"freq_mhz": float("nan")}),
        ([1], {"start": "yesterday"}),
        ([1], {"on_segments": [99]}),
    ],
)
def test_bad_input_stores_nothing(db, name, data, options):
    with pytest.raises(chirpdb.Invalid):
        db.ingest(name, data, **options)
    assert name not in db


@pytest.mark.parametrize("awkward", ["B1937+21.scan3", "J0437-4715", "a..b", "_", "脉冲星", "étoile+1e5", "x" * 200])
def test_awkward_names_stay_as_they_are(db, awkward):
    db.ingest(awkward, [1, 2, 3], header={"SOURCE": 'a "b" & c\n'})
    assert [(s.name, s.header["SOURCE"]) for s in db.list(awkward)] == [(awkward, 'a "b" & c\n')]
    assert db.fft(awkward, into=awkward[:100] + "+f").result[0, 0, 0] == pytest.approx(6)
    assert db.check(awkward)["samples"] == 3
    db.drop(awkward)
    assert awkward not in db


@pytest.mark.parametrize("bad", ["", "a b", "../x", "x&through=1", "x%2B", "x#", "x\r\nHost: y", "x" * 201])
def test_other_names_are_refused(db, bad):
    for call in [lambda: db.ingest(bad, [1]), lambda: db[bad], lambda: db.drop(bad), lambda: db.fft(bad)]:
        with pytest.raises(chirpdb.Invalid):
            call()


def test_a_refused_batch_gives_the_reason_and_not_a_broken_pipe(db, name, monkeypatch):
    monkeypatch.setattr(chirpdb.ingest, "LASTING", chirpdb.cluster.BRIEF)
    wide = np.broadcast_to(np.int8(1), (1 << 15, 2048))  # so that a batch is more than a socket holds
    with pytest.raises(chirpdb.NotFound):
        db.ingest(name, wide, progress=lambda done, total: db.drop(name))


@pytest.mark.parametrize("data", [[1, np.nan], [1, complex(0, np.inf)], np.zeros((10, 1, 3))])
def test_what_a_file_may_not_hold_is_refused_in_an_array(db, name, data):
    with pytest.raises(chirpdb.Invalid, match=r"NaN|polarisations"):
        db.ingest(name, data)
    assert name not in db
