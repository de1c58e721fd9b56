"""Who may read what Python stores."""

import pickle
from datetime import UTC, date, datetime

import astropy.units as u
import dask.array
import numpy as np
import pytest
from conftest import BINARY
from numpy.testing import assert_allclose

import chirpdb

BAND = {"freq_mhz": 1400, "bw_mhz": 16, "start": "2025-01-01T00:00:00"}
OWNER_ONLY = "@owner"


@pytest.fixture(scope="module")
def cluster(new_cluster):
    """One of this module's own, since private data changes what its administrator stores."""
    yield from new_cluster()


@pytest.fixture(scope="module")
def db(cluster):
    with chirpdb.connect(cluster.directory) as client:
        yield client


@pytest.fixture(scope="module")
def project(db):
    db.add_project("copies")
    return "copies"


@pytest.fixture
def user(cluster):
    return lambda name: chirpdb.connect(cluster.run("user", "add", name)["dir"])


COPIES = {
    "copy": lambda s: s[...].copy(),
    "scaled": lambda s: 2 * s[:32],
    "in_place": lambda s: s[...].copy().__imul__(2),
    "joined": lambda s: np.concatenate([np.zeros((4, 1, 1)), s[:8]]),
    "transformed": lambda s: np.fft.fft(s[:, 0, 0]),
    "chosen": lambda s: np.asarray(s[...][[1, 5, 7]]),
    "widened": lambda s: np.asarray(s, np.complex128),
    "pickled": lambda s: pickle.loads(pickle.dumps(s[:8])),
    "listed": lambda s: [s[0], s[1]],
    "dask": lambda s: 2 * s.to_dask(16),
    "computed": lambda s: s.to_dask(16).compute(),
    "xarray": lambda s: s.to_xarray()[:8],
    "loaded": lambda s: s.to_xarray().load(),
    "ufunc": np.abs,
    "weights": lambda s: s.weights[...],
    "lazy_weights": lambda s: s.weights.to_dask(16),
    "persisted": lambda s: s.to_xarray().persist(),
    "chunked": lambda s: dask.array.from_array(s[...], 16) + 1,
    "written_out": lambda s: np.concatenate([s[:8], s[:8]], out=np.empty((16, 1, 1), s.dtype)),
    "copied_to": lambda s: (np.copyto(plain := np.empty(s.shape, s.dtype), s[...]), plain)[1],
    "added_to": lambda s: np.zeros(s.shape, s.dtype).__iadd__(s),
    "lazy_part": lambda s: s.to_dask(16)[8:40],
    "array": lambda s: np.array(s[...]),
    "function_of_the_signal": lambda s: np.fft.fft(s, axis=0),
    "numbers": lambda s: s[:, 0, 0].tolist(),
    "bytes": lambda s: np.frombuffer(s[...].tobytes(), s.dtype),
}


@pytest.mark.parametrize("way", COPIES)
def test_what_is_made_of_private_samples_is_private(db, name, noise, project, way):
    signal = db.ingest(name, noise(64), project=project, public_from="2999-01-01")
    copy = db.ingest(f"{name}.copy", COPIES[way](signal))
    assert (copy.project, copy.public_from) == (OWNER_ONLY, None)


@pytest.mark.parametrize("mapped", [None, "r"])
def test_an_array_from_an_exported_file_is_private(cluster, db, name, noise, project, mapped, tmp_path):
    db.ingest(name, noise(64), project=project)
    cluster.run("export", name, "-o", tmp_path / "file.npy")
    assert db.ingest(f"{name}.copy", np.load(tmp_path / "file.npy", mmap_mode=mapped)).project == OWNER_ONLY


@pytest.mark.parametrize("who", ["member", "leaver", "owner", "setter", "receiver"])
def test_arrays_are_public_until_their_user_can_read_private_samples(db, user, name, noise, project, who):
    theirs, outsider = user(who), user(f"not_{who}")
    public = theirs.ingest(name, noise(64))
    assert outsider[name][...].size == 64
    if who in ("member", "leaver"):
        db.set_project(project, add=[who])
    if who == "leaver":
        db.set_project(project, remove=[who])
    elif who == "owner":
        theirs.ingest(f"{name}.secret", noise(8), project=project)
    elif who == "setter":
        theirs.set(theirs.ingest(f"{name}.secret", noise(8)), project=project)
        theirs.drop(f"{name}.secret", purge=True)
    elif who == "receiver":
        db.set(db.ingest(f"{name}.secret", noise(8), project=project), owner=who)

    for i, like in enumerate([None, public]):
        stored = theirs.ingest(f"{name}.{i}", noise(64), like=like)
        assert stored[...].size == 64
        with pytest.raises(chirpdb.Denied, match="private to its owner"):
            outsider[stored.name][0]
    assert theirs.ingest(f"{name}.shown", noise(64), project="none").project is None
    assert theirs.ingest(name, noise(64)).ref == public.ref  # a repeat stores nothing
    theirs.set(stored, project="none")
    assert outsider[stored.name][...].size == 64


def test_an_array_that_is_like_a_private_signal_is_private(db, user, name, noise, project):
    imitator = user("imitator")
    for year, expected in (2020, None), (2999, OWNER_ONLY):
        like = db.ingest(f"{name}.{year}", noise(64), project=project, public_from=f"{year}-01-01")
        assert imitator.ingest(f"{like.name}.like", noise(64), like=like.name).project == expected


@pytest.mark.parametrize("count", [64, 8])
def test_samples_of_a_signal_that_has_since_become_private_are_private(db, user, name, noise, project, count):
    early = user(f"early{count}")
    public = db.ingest(f"{name}.public", noise(count), project="none")
    fetched = early[db.ingest(name, noise(64), project="none").name][:count]
    db.set(name, project=project)
    for i, like in enumerate([None, public]):
        assert early.ingest(f"{name}.{i}", fetched, like=like).project == OWNER_ONLY


@pytest.mark.parametrize("day", [None, "never", "2020-01-01", "2999-01-01"])
def test_an_append_that_others_could_read_must_name_the_terms(db, name, noise, project, day):
    db.add_project(other := f"other_{day}", ["admin"])
    db.ingest(f"{name}.other", noise(8), project=other)
    secret = db.ingest(f"{name}.secret", noise(64), project=OWNER_ONLY)
    terms = {"project": project, "public_from": day} if day else {"project": "none"}
    db.ingest(name, noise(64, seed=2), **terms)
    with pytest.raises(chirpdb.Exists, match=f'give the project "{terms["project"]}"'):
        db.ingest(name, secret[...], append=True)
    assert len(db.ingest(name, secret[...], append=True, **terms)) == 128
    assert len(db.ingest(secret.name, noise(8), append=True)) == 72


def test_a_member_of_one_project_appends_to_what_stays_in_it(db, user, name, noise, project):
    loyal = user("loyal")
    db.set_project(project, add=["loyal"])
    loyal.ingest(name, noise(64), project=project)
    assert len(loyal.ingest(name, noise(8), append=True)) == 72
    loyal.set(name, public_from="2999-01-01")
    with pytest.raises(chirpdb.Exists, match="until 2999"):
        loyal.ingest(name, noise(9), append=True)


def test_samples_that_are_private_to_their_owner_do_not_reach_a_project_unasked(db, user, name, noise, project):
    keeper = user("keeper")
    db.set_project(project, add=["keeper"])
    keeper.ingest(name, noise(64), project=project)
    secret = keeper.ingest(f"{name}.secret", noise(8), project=OWNER_ONLY)
    with pytest.raises(chirpdb.Exists, match="private to its owner"):
        keeper.ingest(name, 2 * secret[...], append=True)


@pytest.fixture(scope="module")
def other_cluster(new_cluster):
    yield from new_cluster()


def test_a_copy_in_another_cluster_is_private_if_its_original_is(db, other_cluster, name, noise, project):
    with chirpdb.connect(other_cluster.directory) as away:
        assert away.ingest(name, noise(8)).project is None  # which has the original's name and number
        original = db.ingest(name, noise(64), project="none")
        assert away.ingest(f"{name}.shown", original).project is None
        db.set(name, project=project)
        assert away.ingest(f"{name}.copy", original).project == OWNER_ONLY


def test_an_append_needs_no_project_unless_its_user_could_read_more_private_samples(db, user, name, noise):
    observer = user("observer")
    for each in "present", "unused", "past":
        db.add_project(each, ["observer"])
    db.ingest(f"{name}.past", noise(8), project="past", public_from="2020-01-01")
    observer.ingest(f"{name}.public", noise(8), project="none")
    assert len(observer.ingest(f"{name}.public", noise(4), append=True)) == 12
    fetched = observer[db.ingest(f"{name}.withdrawn", noise(6), project="none").name][...]
    db.set(f"{name}.withdrawn", project=OWNER_ONLY)
    with pytest.raises(chirpdb.Exists, match='give the project "none"'):
        observer.ingest(f"{name}.public", fetched, append=True)

    db.ingest(f"{name}.earlier", noise(8), project="present", public_from="2998-01-01")
    observer.ingest(name, noise(64), project="present", public_from="2999-01-01")
    assert len(observer.ingest(name, noise(8), append=True)) == 72
    with pytest.raises(chirpdb.Exists, match='give the project "none"'):
        observer.ingest(f"{name}.public", noise(5), append=True)

    for source, day in ("past", "2998-01-01"), ("earlier", "2999-01-02"):
        member = user(f"also_{source}")
        for each in {"present", db[f"{name}.{source}"].project}:
            db.set_project(each, add=[f"also_{source}"])
        theirs = member.ingest(f"{name}.{source}.own", noise(8), project="present", public_from="2999-01-01").name
        member.ingest(theirs, noise(4), append=True)
        db.set(f"{name}.{source}", public_from=day)
        with pytest.raises(chirpdb.Exists, match=f'until {day}.*give the project "present"'):
            member.ingest(theirs, noise(5), append=True)
        assert len(member.ingest(theirs, noise(5), append=True, project="present")) == 17


def test_an_exported_file_stays_private_to_a_project_that_does_not_exist(cluster, db, name, noise, tmp_path):
    with pytest.raises(chirpdb.Invalid, match="name"):
        db.ingest(f"{name}.malformed", noise(8), header={"CHIRPDB_PROJECT": "x" * 1000})
    db.add_project("removed")
    signals = [db.ingest(f"{name}.{i}", noise(64), project=each) for i, each in enumerate(["removed", OWNER_ONLY])]
    db.remove_project("removed")
    for signal in signals:
        cluster.run("export", signal.name, "-o", tmp_path / "file.npy")
        assert cluster.run("ingest", f"{signal.name}.file", tmp_path / "file.npy")["project"] == signal.project
    with pytest.raises(chirpdb.NotFound, match="no project"):
        db.ingest(f"{name}.named", noise(8), project="removed")


def test_a_project_keeps_samples_private(cluster, db, name, noise):
    guest = chirpdb.connect(cluster.run("user", "add", "guest")["dir"])
    db.add_project("P1")
    signal = db.ingest(name, noise(4096), freq_mhz=1400, bw_mhz=16, project="P1", public_from=date(2999, 1, 1))
    result = db.fft(signal, into=f"{name}.fft").result
    for private in (signal, result):
        assert (private.project, private.public_from) == ("P1", "2999-01-01T00:00:00Z")
        with pytest.raises(chirpdb.Denied, match="private"):
            guest[private.ref][:10]
    assert db.ingest(f"{name}.shown", signal[:100], project="none").project is None

    assert db.set_project("P1", add="guest") == db.projects()["P1"] == ["guest"]
    guest[result.ref][:10]
    db.remove_project("P1")
    with pytest.raises(chirpdb.Denied):
        guest.fft(name)
    assert db.set(signal, owner="guest", public_from=datetime(2020, 1, 1, 12, tzinfo=UTC))["owner"] == "guest"
    guest.fft(name)
    used = next(user for user in db.usage() if user["name"] == "guest")
    assert (used["recording_bytes"], used["jobs"]) == (8 * 4096, 1)


@pytest.mark.parametrize("kind", ["npy", "dada"])
def test_an_exported_file_is_private_when_it_is_ingested(cluster, db, name, noise, project, kind, tmp_path):
    signal = db.ingest(name, noise(4096), project=project, public_from="2999-01-01", **BAND)
    cluster.run("export", name, "-o", file := tmp_path / f"file.{kind}")
    copy = cluster.run("ingest", f"{name}.copy", file)
    assert (copy["project"], copy["public_from"]) == (project, signal.public_from)
    assert "CHIRPDB_PROJECT" not in copy.get("header", {})
    assert "project" not in cluster.run("ingest", f"{name}.shown", file, "--project", "none")


def test_private_samples_leave_quantities_their_units(db, name, project):
    fetched = db.ingest(name, [1, -1], project=project)[:, 0, 0]
    assert_allclose(np.where(fetched > 0, 1 * u.V, 500 * u.mV).to_value(u.V), [1, 0.5])


def test_private_samples_compute_as_any_array_does(db, name, noise, project):
    data = noise(64, 2, 2)
    fetched = db.ingest(name, data, project=project)[...]
    for compute in np.mean, np.std, np.argmax, np.shape, lambda x: np.divmod(x.real, 2), lambda x: x[:, 0].T @ x[:, 1]:
        assert_allclose(compute(fetched), compute(data), rtol=1e-5)
    assert type(fetched) is np.ndarray


def test_private_taps_make_a_private_result(db, user, name, noise, project):
    outsider = user("not_of_the_taps")
    outsider.ingest(name, noise(64))
    taps = db.ingest(f"{name}.taps", noise(4), project=project)
    result = db.filter(name, taps=taps).result
    for refused in lambda: outsider[result.ref][...], lambda: outsider.filter(name, taps=taps.ref):
        with pytest.raises(chirpdb.Denied):
            refused()


def test_streamed_arrays_are_as_private_as_any(db, user, other_cluster, name, noise, project, monkeypatch):
    monkeypatch.setenv("CHIRPDB_COMMAND", str(BINARY))
    header = b"HDR_SIZE 4096\nUTC_START 2020-01-02-03:04:05\nFREQ 1400\nBW 1\nTSAMP 1\nNBIT 32\nNDIM 2\nNPOL 1\n"
    chunks = [header.ljust(4096, b"\0"), db.ingest(name, noise(64), project=project)[:]]
    assert db.ingest_stream(f"{name}.copy", chunks).project == OWNER_ONLY
    assert db.ingest_stream(f"{name}.shown", chunks, project="none").project is None
    as_file = [chunks[0], noise(10_000).tobytes()]
    assert db.ingest_stream(f"{name}.file", as_file).project is None
    with pytest.raises(chirpdb.Invalid, match="give project="):
        db.ingest_stream(f"{name}.mixed", [*as_file, chunks[1]])
    assert len(db[f"{name}.mixed"]) == 10_000
    with user("streamer") as outsider:
        assert outsider.ingest_stream(f"{name}.own", [chunks[0], noise(64)]).project is None
    with chirpdb.connect(other_cluster.directory) as away, pytest.raises(chirpdb.Invalid, match="another cluster"):
        away.ingest_stream(f"{name}.away", chunks)
