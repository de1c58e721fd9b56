"""What samples keep when they are fetched and stored again."""

import io
import multiprocessing
import os
import pickle
import re
import subprocess
import sys
import time

import astropy.units as u
import dask.array
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import chirpdb
from chirpdb import private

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


@pytest.mark.parametrize("way", ["slice", "view", "dask"])
def test_a_part_of_a_profile_keeps_its_phases(db, name, noise, way):
    db.ingest(name, noise(160_000, 2, 2), **BAND)
    profile = db.dedisperse(name, 0.01, output="profile", period=1e-3, bins=8, subint=0.003).result
    bins = {"slice": profile, "view": profile[...], "dask": profile.to_dask()}[way]
    for part in bins[2:18], bins[2:18, 1:], bins[1:][9:]:
        with pytest.raises(chirpdb.Invalid, match="begins at bin 2 of 8"):
            db.ingest(f"{name}.turned", part, like=profile)
    assert db.ingest(f"{name}.channel", bins[3:][5:21, 1:], like=profile).kind == "profile"
    assert db.ingest(f"{name}.plain", bins[2:18]).kind == "voltage"

    joined = db.ingest(f"{name}.joined", bins[:16], like=profile).name
    with pytest.raises(chirpdb.Invalid, match="begins at bin 2 of 8"):
        db.ingest(joined, bins[18:26], append=True)
    db.ingest(joined, bins[16:19], append=True)
    assert_array_equal(db.ingest(joined, bins[19:32], append=True), profile[:32])


@pytest.fixture
def fold(db, name, noise):
    """Makes a profile of two sub-integrations, each of 5 ms and 8 bins, that starts so many microseconds after BAND."""

    def folded(late):
        raw = db.ingest(f"{name}.{late}", noise(160_000), **BAND | {"start": f"{BAND['start']}.{late:06}"})
        return db.dedisperse(raw, 0.01, output="profile", period=1e-3, bins=8, subint=0.005, edges="pad").result

    return folded


def test_a_later_profile_is_appended_only_at_phase_zero(db, name, fold):
    db.ingest(name, fold(0))
    with pytest.raises(chirpdb.Invalid, match="wrong phases"):
        db.ingest(name, fold(12_500), append=True)
    later = fold(15_000)
    assert_array_equal(db.ingest(name, later, append=True)[24:], later[...])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the bin at which the part begins is not checked")
@pytest.mark.parametrize("way", ["new array", "append with a start"])
def test_any_part_of_a_profile_keeps_its_phases(db, name, fold, way):
    profile = fold(0)
    if way == "new array":
        part, options = 2 * profile[2:10], {"like": profile}
    else:
        db.ingest(name, profile)
        part, options = profile[2:10], {"append": True, "start": f"{BAND['start']}.01"}
    with pytest.raises(chirpdb.Invalid):
        db.ingest(name, part, **options)


@pytest.fixture
def with_no_constant(db, name, noise, monkeypatch):
    """A dedispersed recording that is described as an earlier release stored DADA which stated no constant."""
    signal = db.ingest(f"{name}.old", db.dedisperse(db.ingest(name, noise(1 << 14), **BAND), 0.01).result)
    signal.info["dedispersed"]["constant"] = 0
    monkeypatch.setattr(chirpdb.Client, "__getitem__", lambda *_: signal)
    return signal


def test_a_signal_with_no_dispersion_constant_takes_an_append(db, noise, with_no_constant):
    assert len(db.ingest(with_no_constant.name, noise(100), append=True)) == len(with_no_constant) + 100


def test_a_copy_is_given_no_reference_that_its_signal_may_not_have_stated(db, name, with_no_constant):
    with_no_constant.info["dedispersed"]["reference_mhz"] = 0
    with pytest.raises(chirpdb.Invalid, match="constant 0"):
        db.ingest(f"{name}.copy", with_no_constant)


@pytest.mark.xfail(strict=True, raises=chirpdb.Invalid, reason="a node refuses the constant that was stored")
def test_a_signal_with_no_dispersion_constant_can_be_copied(db, name, with_no_constant):
    assert_array_equal(db.ingest(f"{name}.copy", with_no_constant), with_no_constant)


@pytest.fixture
def mirrored_and_oversampled(db, name, noise):
    """Two signals of one band and rate. Frequency 0 is the band's edge in the first, and its centre in the second."""
    band = {"freq_mhz": 1400, "bw_mhz": 1, "sample_rate_hz": 2e6}
    return (
        db.ingest(f"{name}.mirrored", noise(1000), **band),
        db.ingest(f"{name}.oversampled", noise(1000, seed=2), header={"OS_FACTOR": "2/1"}, **band),
    )


def test_oversampled_channels_do_not_follow_filtered_real_samples(db, noise, mirrored_and_oversampled):
    mirrored, oversampled = mirrored_and_oversampled
    for samples in oversampled, oversampled[...], oversampled[:500]:
        with pytest.raises(chirpdb.Invalid, match="OS_FACTOR"):
            db.ingest(mirrored.name, samples, append=True)
    db.ingest(oversampled.name, oversampled[:500], append=True)
    assert len(db.ingest(oversampled.name, noise(100), append=True)) == 1600


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="an append may lack a key of the header")
def test_filtered_real_samples_do_not_follow_oversampled_channels(db, mirrored_and_oversampled):
    mirrored, oversampled = mirrored_and_oversampled
    with pytest.raises(chirpdb.Invalid):
        db.ingest(oversampled.name, mirrored, append=True)


def test_an_appended_profile_keeps_its_length(cluster, db, name, noise, tmp_path):
    def folded(samples, start):
        raw = db.ingest(f"{name}.{samples}", noise(samples), **BAND | {"start": f"2025-01-01T00:00:00.{start}"})
        return db.dedisperse(raw, 0.01, output="profile", period=1e-3, bins=8, subint=0.01, edges="pad").result

    first, second = folded(160_000, "00"), folded(200_000, "02")  # a sub-integration is lost between them
    array, file = (db.ingest(f"{name}.{way}", first).name for way in ("array", "file"))
    db.ingest(array, second, append=True)
    cluster.run("export", second.ref, "-o", tmp_path / "second.npy")
    cluster.run("ingest", file, tmp_path / "second.npy", "--append")
    for joined in array, file:
        assert_allclose(db[joined].subint_seconds, [0.01, 0.01, 0.01, 0.0025])
        with pytest.raises(chirpdb.Invalid, match="short sub-integration"):
            db.ingest(joined, 2 * second[...], append=True)


def test_a_copy_keeps_more_gaps_than_a_batch_has_room_for(cluster, db, name, noise, tmp_path):
    db.ingest(name, noise(1 << 10, 256), freq_mhz=400, bw_mhz=25.6)  # 10 microseconds a sample
    zapped = [(t * 1e-5, (t + 3) * 1e-5) for t in range(0, 1 << 10, 6)]
    original = db.dedisperse(name, 0.4, output="filterbank", average=1, zap_time=zapped, edges="pad").result
    cluster.run("export", original.ref, "-o", tmp_path / "zapped.npy")
    cluster.run("ingest", f"{name}.file", tmp_path / "zapped.npy")
    for copy in db[f"{name}.file"], db.ingest(f"{name}.array", original):
        assert copy.info["gap_count"] > chirpdb.ingest.BATCH_GAPS
        assert_array_equal(copy[...], original[...])
        assert_array_equal(copy.weights[...] == 0, original.weights[...] == 0)


def test_an_exported_part_of_a_channel_keeps_the_values_in_its_gaps(cluster, db, name, noise, tmp_path):
    db.ingest(name, noise(1600), **BAND)
    db.ingest(name, noise(1600, seed=2), append=True, start="2025-01-01T00:00:00.0002")
    cluster.run("export", name, "--band", "1396:1400", "-o", tmp_path / "part.npy")
    cluster.run("ingest", f"{name}.part", tmp_path / "part.npy")
    part = db[f"{name}.part"]
    assert np.count_nonzero(part.weights[...] == 0) == 400
    assert_array_equal(part[...], np.load(tmp_path / "part.npy"))
    # A job on the copy takes those values, as one on the same band of the recording does.
    on_copy, on_band = db.fft(part).result[...], db.fft(name, band=(1396, 1400)).result[...]
    assert_allclose(on_copy, on_band, atol=1e-5 * abs(on_band).max())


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

GUESSED = "this program has read private samples"


@pytest.mark.filterwarnings(f"ignore:{GUESSED}")
@pytest.mark.parametrize("way", COPIES)
def test_what_is_made_of_private_samples_is_private(db, name, noise, project, way):
    signal = db.ingest(name, noise(64), project=project, public_from="2999-01-01")
    copy = db.ingest(f"{name}.copy", COPIES[way](signal))
    assert (copy.project, copy.public_from) == (project, signal.public_from)


def power_of(db, name):
    return np.array(abs(db[name][...]) ** 2)


def store(db, name, array):
    return db.ingest(name, array).project


@pytest.mark.filterwarnings(f"ignore:{GUESSED}", "ignore:.*use of fork")
@pytest.mark.parametrize("start", ["fork", "spawn", "forkserver"])
def test_a_program_and_its_workers_know_what_each_has_read(db, name, noise, project, start):
    db.ingest(name, noise(64), project=project)
    context = multiprocessing.get_context(start)
    with context.Pool(1) as reader, context.Pool(1) as writer:
        power = reader.apply(power_of, (db, name))
        assert writer.apply(store, (db, f"{name}.by_worker", power)) == project
    assert store(db, f"{name}.by_parent", power) == project


def test_a_signal_that_is_sent_away_counts_as_read(db, name, noise, project):
    pickle.dumps(db.ingest(name, noise(64), project=project))
    with pytest.warns(match=GUESSED):
        assert store(db, f"{name}.copy", noise(8)) == project


def test_an_array_is_public_until_the_program_reads_private_samples(cluster, db, name, noise, project, tmp_path):
    secret = db.ingest(f"{name}.secret", noise(64), project=project)
    db.list(), secret.gaps(), db.fft(secret)
    public = db.ingest(name, noise(64))
    assert public.project is store(db, f"{name}.scaled", 2 * public[...]) is None

    secret[0]
    with pytest.warns(match='project="none"'):
        assert store(db, f"{name}.new", noise(64)) == project
    with pytest.warns(match=GUESSED):
        assert db.ingest(f"{name}.like", noise(64), like=public).project == project
    with pytest.warns(match=GUESSED), pytest.raises(chirpdb.Exists, match="is public"):
        db.ingest(name, noise(8), append=True)
    assert db.ingest(f"{name}.shown", noise(64), project="none").project is None
    assert len(db.ingest(name, noise(8), append=True, project="none")) == 72

    another = "import chirpdb, sys; db = chirpdb.connect(sys.argv[1]); db.ingest(sys.argv[2], [1]); db[sys.argv[3]][0]"
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "TMPDIR": str(tmp_path)}
    arguments = cluster.directory, f"{name}.other", secret.ref
    subprocess.run([sys.executable, "-c", another, *arguments], env=environment, check=True)
    assert db[f"{name}.other"].project is None
    assert not list(tmp_path.iterdir())


def test_fetched_samples_keep_their_own_terms_unless_they_are_written_to(db, name, noise, project):
    public = db.ingest(name, noise(64, 3, 2))
    secret = db.ingest(f"{name}.secret", noise(64, 3, 2, seed=2), project=project)[...]
    part = public[40:8:-3, 1:]
    for i, same in enumerate([public, public.to_dask(), part, part[2:], np.asarray(public, np.complex128)]):
        assert store(db, f"{name}.{i}", same) is None
    part[0, 0, 0] += secret[0, 0, 0]
    with pytest.warns(match=GUESSED):
        assert store(db, f"{name}.mixed", part) == project


def test_a_program_that_reads_two_projects_says_whose_an_array_is(db, name, noise, project):
    db.add_project("others")
    signals = [db.ingest(f"{name}.{each}", noise(64), project=each) for each in (project, "others")]
    for signal in signals:
        assert store(db, f"{signal.name}.cut", signal[:8]) == signal.project
        assert db.ingest(f"{signal.name}.scaled", 2 * signal[...], like=signal).project == signal.project
    with pytest.raises(chirpdb.Invalid, match="copies and others: give the one project"):
        db.ingest(name, signals[0][...] + signals[1][...])


def test_samples_stay_private_to_a_project_that_does_not_exist(cluster, db, name, noise, tmp_path):
    with pytest.raises(chirpdb.Invalid, match="name"):
        db.ingest(f"{name}.malformed", noise(8), header={"CHIRPDB_PROJECT": "x" * 1000})
    db.add_project("removed")
    signal = db.ingest(name, noise(64), project="removed")
    db.remove_project("removed")
    assert store(db, f"{name}.cut", signal[:8]) == "removed"
    with pytest.warns(match=GUESSED):
        assert store(db, f"{name}.new", noise(8)) == "removed"
    cluster.run("export", name, "-o", tmp_path / "file.npy")
    assert cluster.run("ingest", f"{name}.file", tmp_path / "file.npy")["project"] == "removed"
    with pytest.raises(chirpdb.NotFound, match="no project"):
        db.ingest(f"{name}.named", noise(8), project="removed")


def test_an_array_joins_a_signal_that_is_as_private_as_all_that_was_read(db, name, noise, project):
    early, late = (db.ingest(f"{name}.{y}", noise(64), project=project, public_from=f"{y}-01-01") for y in (2998, 2999))
    assert len(db.ingest(late.name, 2 * early[:8], append=True)) == 72
    assert len(db.ingest(late.name, early[8:16], append=True)) == 80
    with pytest.warns(match=GUESSED), pytest.raises(chirpdb.Exists, match="until 2998"):
        db.ingest(early.name, 2 * late[:8], append=True)


def test_a_signal_whose_date_has_passed_is_as_any_public_one(db, name, noise, project):
    released = db.ingest(f"{name}.released", noise(64), project=project, public_from="2020-01-01")
    opened_early = db.ingest(f"{name}.early", noise(64), project=project)
    db.set(opened_early.name, public_from="2020-01-01")
    pickle.dumps(released), released[0], opened_early[0]
    assert store(db, name, noise(64)) is None
    for part in noise(8, seed=2), released[:8]:
        assert db.ingest(name, part, append=True).project is None

    secret = db.ingest(f"{name}.secret", noise(64, seed=2), project=project)
    with pytest.warns(match=GUESSED):
        stack = db.ingest(f"{name}.stack", released[...] + secret[...], like=released)
    assert (stack.project, stack.public_from) == (project, None)


def test_a_date_that_has_come_since_the_read_binds_nothing(cluster, name, noise, project):
    chirpdb.private.note_read({chirpdb.private.Embargo(project, "2020-01-01T00:00:00Z")})
    with chirpdb.connect(cluster.directory) as unused:
        assert store(unused, name, noise(8)) is None


def test_a_fast_clock_in_the_client_ends_no_embargo(db, name, noise, project, monkeypatch):
    secret = db.ingest(name, noise(64), project=project, public_from="2999-01-01")
    monkeypatch.setattr("time.time", lambda: 1e11)
    with pytest.warns(match=GUESSED):
        assert store(db, f"{name}.copy", 2 * secret[...]) == project


ENDING = """
import atexit, multiprocessing.util, sys
atexit.register(lambda: __name__ == "__main__" and store("at_exit", samples))
import chirpdb

def store(who, array, ending=None):
    if ending:
        ending.recv()
    chirpdb.connect(sys.argv[1]).ingest(f"{sys.argv[2]}.{who}", 2 * array)

if __name__ == "__main__":
    samples = chirpdb.connect(sys.argv[1])[sys.argv[2]][...]
    context = multiprocessing.get_context("spawn")
    ending, sender = context.Pipe()
    context.Process(target=store, args=("worker", samples, ending)).start()
    multiprocessing.util.Finalize(None, sender.send, ("ending",), exitpriority=1)  # just before the worker is joined
"""


def test_a_program_remembers_what_it_has_read_while_it_ends(cluster, db, name, noise, project, tmp_path):
    db.ingest(name, noise(64), project=project)
    (script := tmp_path / "ending.py").write_text(ENDING)
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "TMPDIR": str(tmp_path)}
    subprocess.run([sys.executable, script, cluster.directory, name], env=environment, check=True, timeout=120)
    assert [db[f"{name}.{who}"].project for who in ("worker", "at_exit")] == [project, project]
    assert list(tmp_path.iterdir()) == [script]


@pytest.mark.parametrize("date", [None, "2999-01-01", "2020-01-01"])
def test_an_array_mapped_from_an_exported_file_is_as_private_as_that(cluster, db, name, noise, project, date, tmp_path):
    signal = db.ingest(name, noise(64), project=project, public_from=date)
    cluster.run("export", name, "-o", tmp_path / "file.npy")
    mapped = np.load(tmp_path / "file.npy", mmap_mode="r")
    terms = (None, None) if date == "2020-01-01" else (project, signal.public_from)
    for i, part in enumerate([mapped, mapped[8:40:2, 0].real, np.asarray(mapped)]):
        copy = db.ingest(f"{name}.{i}", part)
        assert (copy.project, copy.public_from) == terms
    assert db.ingest(f"{name}.shown", mapped, project="none").project is None
    np.save(tmp_path / "other.npy", noise(8))
    assert store(db, f"{name}.other", np.load(tmp_path / "other.npy", mmap_mode="r")) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the README's known issues: samples that come by a file")
def test_an_array_from_an_exported_file_is_private(cluster, db, name, noise, project, tmp_path):
    db.ingest(name, noise(64), project=project)
    cluster.run("export", name, "-o", tmp_path / "file.npy")
    assert store(db, f"{name}.copy", np.load(tmp_path / "file.npy")) == project


def test_private_samples_leave_quantities_their_units(db, name, project):
    fetched = db.ingest(name, [1, -1], project=project)[:, 0, 0]
    assert_allclose(np.where(fetched > 0, 1 * u.V, 500 * u.mV).to_value(u.V), [1, 0.5])


def test_an_equal_append_is_refused_though_its_model_has_no_start(db, name, noise):
    block = db.ingest(f"{name}.block", noise(64))
    db.ingest(name, noise(64, seed=2))
    db.ingest(name, block, append=True)
    with pytest.raises(chirpdb.Exists, match="already ends"):
        db.ingest(name, block, append=True)


def test_private_samples_compute_as_any_array_does(db, name, noise, project):
    data = noise(64, 2, 2)
    fetched = db.ingest(name, data, project=project)[...]
    for compute in np.mean, np.std, np.argmax, np.shape, lambda x: np.divmod(x.real, 2), lambda x: x[:, 0].T @ x[:, 1]:
        assert_allclose(compute(fetched), compute(data), rtol=1e-5)
    assert type(fetched) is np.ndarray


def test_lazy_samples_keep_their_dm(db, name, noise):
    clean = db.dedisperse(db.ingest(name, noise(16000), **BAND), 0.01).result
    for way, lazy in ("dask", clean.to_dask()), ("xarray", clean.to_xarray()):
        assert db.ingest(f"{name}.{way}", lazy).info["dedispersed"] == clean.info["dedispersed"]
    x = clean.to_dask(64)
    parts = x[100:900, 0], x[[1, 500, 7]], x.blocks[1], x.partitions[2:4], x.vindex[[1, 500], 0, 0]
    for i, part in enumerate([*parts, clean.to_xarray().isel(sample=slice(9, 99))]):
        assert db.ingest(f"{name}.{i}", part, **BAND).info["dedispersed"] == clean.info["dedispersed"]
    rechunked = db.ingest(f"{name}.rechunked", clean.to_dask(64).rechunk(100))
    assert (rechunked.start, rechunked.header) == (clean.start, clean.header)
    assert "dedispersed" not in db.ingest(f"{name}.computed", 2 * clean.to_dask()).info


def test_a_stretch_of_another_band_is_not_appended(db, name, noise):
    ours = db.ingest(name, noise(64, 2), **BAND)
    other = db.ingest(f"{name}.other", noise(64, 2, seed=2), freq_mhz=800, bw_mhz=-64)
    for part in other[:63], other[...][5:9, :, 0], other.to_dask()[:63], other.to_dask(1)[5:9, :, 0]:
        with pytest.raises(chirpdb.Invalid, match="another"):
            db.ingest(name, part, append=True)
    # These have not the band or the rate of their signal, and so may have ours.
    wide = db.ingest(f"{name}.wide", noise(64, 4, seed=3), freq_mhz=1408, bw_mhz=32)
    for part in ours[:8], wide[:8, :2], other[:16:2], other[:8, ::-1]:
        db.ingest(name, part, append=True)
    for part in wide.to_dask(4)[:8, :2], other.to_dask(4)[:16:2], other.to_xarray()[:8, ::-1]:
        db.ingest(name, part, append=True)


POWER = BAND | {"kind": "filterbank", "sample_rate_hz": 1000}
IN_TURN = {
    "header": (BAND | {"header": {"SOURCE": "B1937+21", "RA": "19:39:38", "DEC": "21:34:59"}}, BAND),
    "band_left_out": (BAND, {}),
    "band_added": ({}, BAND),
    "all_left_out": (POWER, {}),
    "kind_and_rate_added": ({}, POWER),
}


@pytest.mark.parametrize("case", IN_TURN)
def test_slices_are_stored_in_turn_whatever_the_first_was_not_given(db, name, noise, case):
    of_signal, of_first = IN_TURN[case]
    signal = db.ingest(name, noise(64, 2).real, **of_signal)
    first = db.ingest(f"{name}.cut", signal[:16], **of_first)
    db.ingest(first.name, signal[16:32], append=True)
    last = db.ingest(first.name, signal.to_dask()[32:], append=True)
    assert_array_equal(last, signal)
    assert (last.kind, last.bw_mhz, last.sample_rate_hz) == (first.kind, first.bw_mhz, first.sample_rate_hz)


@pytest.mark.parametrize("fetch", [lambda signal: signal[...], chirpdb.Signal.to_dask, chirpdb.Signal.to_xarray])
def test_all_of_a_fetched_scan_is_appended_at_its_own_time(db, name, noise, fetch):
    first = db.ingest(name, noise(1600), **BAND | {"start": "2025-01-01T00:00:00"})
    second = db.ingest(f"{name}.second", noise(1600, seed=2), **BAND | {"start": "2025-01-01T00:00:00.0002"})
    for _ in range(2):  # the repeat adds nothing
        joined = db.ingest(name, fetch(second), append=True)
        assert (len(joined), [(gap["from"], gap["to"]) for gap in joined.gaps()]) == (4800, [(1600, 3200)])
    with pytest.raises(chirpdb.Invalid, match="earlier"):
        db.ingest(name, fetch(first), append=True)
    assert len(db.ingest(name, fetch(first), append=True, start="2025-01-01T00:00:00.0003")) == 6400
    # A slice is stored with no start, so there is none to compare.
    cut = db.ingest(f"{name}.cut", first[:16])
    assert len(db.ingest(cut.name, fetch(second), append=True)) == 1616


@pytest.mark.parametrize("start", [{}, {"start": "2025-01-01T00:00:00"}])
def test_whole_results_of_undated_arrays_are_appended_in_turn(db, name, noise, start):
    scans = [db.ingest(f"{name}.{seed}", noise(1 << 14, seed=seed), freq_mhz=1400, bw_mhz=1) for seed in (1, 2)]
    parts = [db.dedisperse(scan, 50, edges="trim").result[...] for scan in scans]
    db.ingest(name, parts[0], **start)
    assert_array_equal(db.ingest(name, parts[1], append=True)[...], np.concatenate(parts))


def test_a_signal_follows_the_end_of_another_if_only_one_is_dated(db, name, noise):
    scan = db.ingest(f"{name}.scan", noise(1 << 14), freq_mhz=1400, bw_mhz=1, start="2025-01-01T00:00:00")
    cut = db.ingest(name, noise(1 << 14, seed=2), freq_mhz=1400, bw_mhz=1)
    assert_array_equal(db.ingest(name, scan, append=True)[...], np.concatenate([cut[...], scan[...]]))
    dated, undated = (db.dedisperse(signal, 50, edges="trim").result for signal in (scan, cut))
    db.ingest(f"{name}.joined", dated)
    assert len(db.ingest(f"{name}.joined", undated, append=True)) == len(dated) + len(undated)


def test_a_late_part_of_a_slow_undated_signal_keeps_its_gap(db, name, noise):
    rate = {"sample_rate_hz": 2**-20}  # so 64 samples last for two years
    db.ingest(name, noise(64).real, **rate)
    late = db.ingest(f"{name}.late", noise(8, seed=2).real, start=str(np.datetime64(70 * 2**20, "s")), **rate)
    joined = db.ingest(name, late, append=True)
    assert (len(joined), joined.info["gap_samples"]) == (78, 6)


def test_a_stretch_that_contradicts_the_signal_is_not_appended(db, name, noise):
    ours = POWER | {"header": {"SOURCE": "B1937+21"}}
    db.ingest(name, noise(64).real, **ours)
    for i, (other, why) in enumerate([({"header": {"SOURCE": "B0329+54"}}, "SOURCE"), ({"sample_rate_hz": 5}, "rate")]):
        with pytest.raises(chirpdb.Invalid, match=why):
            db.ingest(name, db.ingest(f"{name}.{i}", noise(64, seed=2).real, **ours | other)[:8], append=True)
    voltages = db.ingest(f"{name}.voltages", noise(64), **BAND)
    with pytest.raises(chirpdb.Invalid, match="kind"):
        db.ingest(voltages.name, db.fft(voltages).result[...], append=True)


@pytest.mark.parametrize(
    ("other", "why"), [({"sample_rate_hz": 16e6 * 32 / 27}, "rate"), ({"kind": "spectrum"}, "kind")]
)
def test_a_band_implies_the_kind_and_rate_of_what_is_appended(db, name, noise, other, why):
    plain, unusual = db.ingest(name, noise(64), **BAND), db.ingest(f"{name}.other", noise(64, seed=2), **BAND | other)
    for signal, samples in (plain, unusual[:8]), (unusual, plain[:8]):
        with pytest.raises(chirpdb.Invalid, match=why):
            db.ingest(signal.name, samples, append=True)
    relabelled = db.ingest(name, unusual[:8], append=True, kind=plain.kind, sample_rate_hz=plain.sample_rate_hz)
    assert_array_equal(relabelled[64:], unusual[:8])


def test_an_embargo_ends_at_midnight_utc_in_every_time_zone(monkeypatch):
    try:
        monkeypatch.setenv("TZ", "AEDT-11")
        time.tzset()
        assert private.Embargo("p", "1970-01-02").end == private.Embargo("p", "1970-01-02T00:00:00Z").end == 86400
    finally:
        monkeypatch.undo()
        time.tzset()


def test_weights_do_not_pass_for_their_signal(db, name, noise):
    weights = db.ingest(name, noise(64)).weights
    for call in db.fft, db.drop, lambda response: db.filter(name, response):
        with pytest.raises(TypeError, match="weights"):
            call(weights)


@pytest.mark.parametrize("kind", ["npy", "dada"])
def test_an_exported_file_is_private_when_it_is_ingested(cluster, db, name, noise, project, kind, tmp_path):
    signal = db.ingest(name, noise(4096), project=project, public_from="2999-01-01", **BAND)
    cluster.run("export", name, "-o", file := tmp_path / f"file.{kind}")
    copy = cluster.run("ingest", f"{name}.copy", file)
    assert (copy["project"], copy["public_from"]) == (project, signal.public_from)
    assert "CHIRPDB_PROJECT" not in copy.get("header", {})
    assert "project" not in cluster.run("ingest", f"{name}.shown", file, "--project", "none")


def test_an_exported_profile_keeps_its_length(cluster, db, name, noise, tmp_path):
    db.ingest(name, noise(160_000), **BAND)
    profile = db.dedisperse(name, 0.01, output="profile", period=1e-3, bins=8, subint=0.009).result
    cluster.run("export", profile.ref, "-o", tmp_path / "profile.npy")
    cluster.run("ingest", f"{name}.copy", tmp_path / "profile.npy")
    assert_allclose(db[f"{name}.copy"].subint_seconds, profile.subint_seconds)


def test_exported_power_keeps_what_its_numbers_mean(cluster, db, name, noise, tmp_path):
    db.ingest(name, noise(16_000, 1, 2), freq_mhz=400, bw_mhz=-1)
    four = db.dedisperse(name, 0.01, output="filterbank", channels=8, products=4).result
    total = db.dedisperse(name, 0.01, output="filterbank", channels=8).result
    for signal, keys in (four, ["STATE", "BE_DCC"]), (db.fft(total).result, ["FROM_DETECTED"]):
        cluster.run("export", signal.ref, "-o", tmp_path / "power.npy")
        copy = cluster.run("ingest", f"{name}.{signal.kind}", tmp_path / "power.npy")
        assert [copy["header"][key] for key in keys] == [signal.header[key] for key in keys]
    again = db.ifft(f"{name}.spectrum").result
    assert again.kind == "filterbank"
    assert_allclose(again[...], total[...], atol=1e-4 * total[...].max())
    assert_array_equal(again.weights, total.weights)


def test_a_spectrum_of_four_products_is_stored_again(cluster, db, name, noise, tmp_path):
    db.ingest(name, noise(16_000, 1, 2), **BAND)
    four = db.dedisperse(name, 0.01, output="filterbank", channels=8, products=4).result
    spectrum = db.fft(four).result
    cluster.run("export", spectrum.ref, "-o", tmp_path / "spectrum.npy")
    cluster.run("ingest", f"{name}.file", tmp_path / "spectrum.npy")
    db.ingest(f"{name}.array", spectrum)
    for copy in f"{name}.file", f"{name}.array":
        assert_allclose(db.ifft(copy).result[...], four[...], atol=1e-4 * four[...].max())


@pytest.mark.parametrize("cause", ["gap", "zap", "fold"])
def test_a_spectrum_with_weights_is_refused_before_it_is_begun(cluster, db, name, noise, tmp_path, cause):
    db.ingest(name, noise(1600), **BAND)
    options = {"output": "filterbank", "channels": 2}
    if cause == "gap":
        db.ingest(name, noise(1600, seed=2), append=True, start="2025-01-01T00:00:00.0002")
    elif cause == "zap":
        options["zap_time"] = [(0, 3e-5)]
    else:
        options = {"output": "profile", "period": 1e-5, "bins": 8}
    spectrum = db.fft(db.dedisperse(name, 0.01, **options).result).result
    cluster.run("export", spectrum.ref, "-o", tmp_path / "spectrum.npy")
    with pytest.raises(AssertionError, match="dump"):
        cluster.run("ingest", f"{name}.copy", tmp_path / "spectrum.npy")
    with pytest.raises(chirpdb.Invalid, match="dump"):
        db.ingest(f"{name}.copy", spectrum)
    assert f"{name}.copy" not in db


def test_fetched_samples_of_another_kind_are_not_appended(db, name, noise):
    raw = db.ingest(name, noise(16000), **BAND)
    other = db.ingest(f"{name}.other", noise(64), freq_mhz=400, bw_mhz=16)
    clean = db.ingest(f"{name}.clean", db.dedisperse(raw, 0.01).result)
    named = db.ingest(f"{name}.named", noise(64), header={"SOURCE": "B1937+21"}, **BAND)
    stranger = db.ingest(f"{name}.stranger", noise(64, seed=2), header={"SOURCE": "B0329+54"}, **BAND)
    with pytest.raises(chirpdb.Invalid, match="SOURCE"):
        db.ingest(named.name, stranger[...], append=True)
    for signal, samples in (raw, other[...]), (clean, raw[...]), (clean, raw[:100]):
        with pytest.raises(chirpdb.Invalid, match="another"):
            db.ingest(signal.name, samples, append=True)


def test_a_default_rate_is_not_rounded_to_float32(db, name, noise):
    signal = db.ingest(name, noise(8, 3), freq_mhz=1400, bw_mhz=np.float32(16.1))
    assert signal.sample_rate_hz == signal.bw_mhz * 1e6 / 3


def test_an_array_does_not_pass_for_stored_where_a_loaded_signal_has_a_hole(db, name, noise, monkeypatch):
    data, put = noise(1 << 18), chirpdb.ingest._put
    with monkeypatch.context() as patch, pytest.raises(chirpdb.Invalid, match="are saved"):
        patch.setattr(chirpdb.ingest, "_put", lambda *args: args[2]["index"] == 1 or put(*args))
        db.ingest(name, data)
    db.dump(db.close_ingest(name), dumped := io.BytesIO())
    db.load(io.BytesIO(dumped.getvalue()), f"{name}.loaded")
    with pytest.raises(chirpdb.Exists, match="gap"):
        db.ingest(f"{name}.loaded", data)
