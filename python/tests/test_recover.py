"""Nothing is lost, stranded or changed on its way in and out."""

import socket
import time

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import chirpdb

BAND = {"freq_mhz": 1400, "bw_mhz": 16, "start": "2020-01-01T00:00:00"}


def test_an_append_needs_its_signal(db, name):
    with pytest.raises(chirpdb.NotFound):
        db.ingest(name, [1, 2], append=True)
    assert name not in db


def test_equal_samples_are_one_source_as_they_are_in_go(db, name):
    db.ingest(name, [1, 2], freq_mhz=1400, bw_mhz=16)
    with pytest.raises(chirpdb.Exists, match="already ends"):
        db.ingest(name, [1, 2], append=True)
    assert db[name].version == 1
    for other in {"bw_mhz": 32}, {"bw_mhz": 16, "header": {"SOURCE": "another"}}:
        with pytest.raises(chirpdb.Exists):
            db.ingest(name, [1, 2], freq_mhz=1400, **other)


def test_large_integers_that_float32_holds_are_kept(db, name):
    data = np.array([2**24, -(2**63), 2**40])
    assert_array_equal(db.ingest(name, data)[:, 0, 0], data)


def test_the_trash(db, name):
    db.ingest(name, [1, 2])
    db.drop(name)
    assert [s.ref for s in db.list(name, trash=True)] == [name + "@1"]
    assert_array_equal(db.undrop(name)[:, 0, 0], [1, 2])
    db.drop(name)
    assert_array_equal(db.undrop(name, into=name + ".copy")[:, 0, 0], [1, 2])
    db.drop(name, purge=True)
    with pytest.raises(chirpdb.NotFound):
        db.undrop(name)


def test_a_version_whose_list_of_rows_is_lost_can_be_dropped(db, name, monkeypatch):
    def info(signal):
        raise chirpdb.Unavailable(f"{signal}: the list of its rows is unavailable")

    for append in range(4):
        db.ingest(name, [append, 1], append=append > 0)
    monkeypatch.setattr(db, "info", info)
    db.drop(name + "@4")
    db.drop(name + "@2", purge=True)
    assert [s.version for s in db.list(name, versions=True)] == [1, 3]
    db.drop(name, purge=True)
    assert not db.list(name) + db.list(name, trash=True)


def test_an_interrupted_ingest_closes(db, name, noise, monkeypatch):
    def interrupt(done, total):
        if done:
            raise KeyboardInterrupt

    data = noise(1 << 20)
    monkeypatch.setattr(chirpdb.ingest, "PARALLEL", 2)
    with pytest.raises(KeyboardInterrupt):
        db.ingest(name, data, progress=interrupt)
    closed = db.close_ingest(name, discard=True)
    assert not closed.open
    assert_array_equal(closed[:, 0, 0], data[: len(closed)])


@pytest.mark.parametrize("way", ["python", "command", "sql"])
def test_closing_keeps_the_batches_beyond_a_missing_one(db, cluster, name, noise, monkeypatch, way):
    def lose_second(cluster, node, batch, *rest):
        if batch["index"] != 1:
            put(cluster, node, batch, *rest)

    data, put = noise(1 << 20), chirpdb.ingest._put
    monkeypatch.setattr(chirpdb.ingest, "_put", lose_second)
    with pytest.raises(chirpdb.Invalid):
        db.ingest(name, data)
    batch = len(db[name])
    if way == "python":
        db.close_ingest(name)
    elif way == "command":
        cluster.run("close", name)
    else:
        cluster.run("sql", f'ALTER SIGNAL "{name}" CLOSE')
    data[batch : 2 * batch] = 0
    assert not db[name].open
    assert_array_equal(db[name][:, 0, 0], data)


def test_a_signal_stored_again_keeps_its_description(db, cluster, name, noise, tmp_path):
    db.ingest(name, noise(1 << 16), **BAND)
    clean = db.dedisperse(name, np.longdouble(1.5)).result
    samples = np.asarray(clean)
    cluster.run("export", clean.ref, "-o", tmp_path / "x.npy")
    assert_array_equal(np.load(tmp_path / "x.npy"), samples)
    cluster.run("ingest", name + ".npy", tmp_path / "x.npy")
    by_hand = {"freq_mhz": np.longdouble(1400), "bw_mhz": 16, "start": clean.start}
    copies = [
        db[name + ".npy"],
        db.ingest(name + ".whole", clean),
        db.ingest(name + ".array", samples),
        db.ingest(name + ".flat", clean[:, 0, 0]),
        db.ingest(name + ".like", samples, like=clean),
        db.ingest(name + ".header", samples, header=clean.header, **by_hand),
        db.ingest(name + ".key", samples, header={"DEDISPERSED_DM": "1.5"}, **by_hand),
        db.ingest(name + ".like", -samples, append=True),
    ]
    keys = "kind", "freq_mhz", "bw_mhz", "sample_rate_hz", "start", "dedispersed"
    for copy in copies:
        assert [copy.info[key] for key in keys] == [clean.info[key] for key in keys], copy
    for i, part in enumerate((samples[5:], clean[5:], samples[::-1])):
        stored = db.ingest(f"{name}.part{i}", part, freq_mhz=1400, bw_mhz=16)
        assert (stored.info["dedispersed"], stored.start != clean.start) == (clean.info["dedispersed"], True)
    assert "dedispersed" not in db.ingest(name + ".plain", samples.copy()).info


def test_the_original_heals_and_a_loss_can_be_accepted(db, cluster, name, noise):
    before = set(cluster.directory.rglob("*"))
    data = noise(1 << 17)
    signal = db.ingest(name, data)

    def lose_a_piece():
        files = [f for f in set(cluster.directory.rglob("*")) - before if len(f.name) == 33 and f.name[17] < "8"]
        for file in files:
            if file.name == files[0].name:
                file.unlink()
        with pytest.raises(chirpdb.Unavailable):
            db.check(name)

    lose_a_piece()
    assert db.ingest(name, data).ref == signal.ref
    assert_array_equal(signal[:, 0, 0], data)
    lose_a_piece()
    patched = db.accept_loss(name)
    assert patched.info["gap_samples"] == np.count_nonzero(patched[:, 0, 0] != data) > 0


def test_a_part_of_a_profile_that_was_appended_in_mid_turn_heals(db, cluster, name, noise):
    raw = db.ingest(f"{name}.raw", noise(160_000, 16, 2), **BAND)
    whole = db.dedisperse(raw, 0.01, output="profile", period=1e-3, bins=8, subint=0.001).result
    db.ingest(name, whole[:19], like=whole)
    before = set(cluster.directory.rglob("*"))
    joined = db.ingest(name, whole[19:], append=True)
    for file in set(cluster.directory.rglob("*")) - before:
        if len(file.name) == 33 and file.name[17] < "8" and file.stat().st_size > whole[19:].nbytes:  # its rows
            file.unlink()
    with pytest.raises(chirpdb.Unavailable):
        db.check(name)

    assert db.ingest(name, whole[19:], append=True).ref == joined.ref
    assert_array_equal(joined, whole)
    assert_array_equal(joined.weights[...], whole.weights[...])
    with pytest.raises(chirpdb.Invalid, match="begins at bin 3 of 8"):
        db.ingest(name, whole[19:], append=True)


def test_a_long_read_outlasts_a_drop(db, name, noise, monkeypatch):
    data = noise(3 << 20)
    signal, fetch = db.ingest(name, data), chirpdb.read.in_parallel

    def after_a_drop(*args):
        db.drop(name, purge=True)
        time.sleep(2.5)  # a round of the janitor
        fetch(*args)

    monkeypatch.setattr(chirpdb.read, "in_parallel", after_a_drop)
    assert_array_equal(np.asarray(signal)[:, 0, 0], data)
    with pytest.raises(chirpdb.NotFound):
        signal[0]


def test_the_kernel_watches_every_idle_connection(db):
    db.list("none")
    sockets = [c.sock for idle in db._cluster.connections._idle.values() for c in idle if c.sock]
    assert sockets
    assert all(s.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE) for s in sockets)


def test_undrop_returns_what_came_back(db, name):
    db.ingest(name, [1, 2])
    db.drop(name)
    db.ingest(name, [3, 4])
    assert db.undrop(name).version == 1


def test_emptying_a_listed_trash_spares_what_has_come_back(db, name):
    for each in f"{name}.junk", f"{name}.precious":
        db.ingest(each, [1, 2])
        db.drop(each)
    junk, precious = db.list(name, trash=True)
    db.undrop(precious.name)
    db.drop(junk, purge=True)
    with pytest.raises(chirpdb.Conflict):
        db.drop(precious, purge=True)
    assert [signal.name for signal in db.list(name) + db.list(name, trash=True)] == [precious.name]
