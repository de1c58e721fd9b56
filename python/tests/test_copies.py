"""What samples keep when they are fetched and stored again."""

import collections
import io
import re

import dask.array
import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import chirpdb

BAND = {"freq_mhz": 1400, "bw_mhz": 16, "start": "2025-01-01T00:00:00"}


def test_an_append_of_equal_samples_says_how_to_store_them(db, name, noise):
    db.ingest(name, noise(1600), **BAND)
    zeros = np.zeros(1600, np.complex64)
    db.ingest(name, zeros, append=True)
    with pytest.raises(chirpdb.Exists) as refusal:
        db.ingest(name, zeros, append=True)
    (start,) = re.findall("start='(.*)'", str(refusal.value))
    for _ in range(2):  # with a start, a repeat is known for one
        assert len(db.ingest(name, zeros, append=True, start=start)) == 4800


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


def test_any_part_of_a_profile_keeps_its_phases(cluster, db, name, fold, tmp_path):
    profile, at = fold(0), f"{BAND['start']}.{{:06}}".format
    db.ingest(name, profile)
    for part, options, cause in [
        (2 * profile[2:10], {"like": profile}, "at which bin"),
        (2 * profile[2:10], {"like": profile, "start": at(1250)}, "begins at bin 2"),
        (profile[::2], {"like": profile}, "skips or reorders"),
        (profile[2:10], {"append": True, "start": at(10_000)}, "begins at bin 2"),
    ]:
        with pytest.raises(chirpdb.Invalid, match=cause):
            db.ingest(name if "append" in options else f"{name}.part", part, **options)
    assert_array_equal(db.ingest(f"{name}.part", 2 * profile[8:], like=profile, start=at(5000)), 2 * profile[8:])

    cut = db.ingest(f"{name}.cut", profile[:11], like=profile).name
    cluster.run("export", profile.ref, "-o", tmp_path / "p.npy")
    with pytest.raises(AssertionError, match="from bin 3 on"):
        cluster.run("ingest", cut, tmp_path / "p.npy", "--append", "--start", at(11 * 625))
    assert_array_equal(db.ingest(cut, profile[13:], append=True, start=at(13 * 625))[13:], profile[13:])


@pytest.mark.parametrize("dm", [0, 30])
def test_a_dedispersion_with_no_constant_is_copied_as_it_is(cluster, db, name, noise, dm, tmp_path):
    """Its reference may have been left out too, so a copy that was given a constant could be dedispersed wrongly."""
    stated = {"DEDISPERSED_DM": dm, "DEDISPERSED_REFERENCE": 0, "DEDISPERSED_CONSTANT": 0}
    old = db.ingest(name, noise(1 << 12, 4), header=stated, **BAND)
    copies = [db.ingest(f"{name}.array", old)]
    for extension in "npy", "dada":
        cluster.run("export", name, "-o", tmp_path / f"x.{extension}")
        cluster.run("ingest", f"{name}.{extension}", tmp_path / f"x.{extension}")
        copies.append(db[f"{name}.{extension}"])
    for copy in copies:
        assert_array_equal(copy, old)
        assert copy.info["dedispersed"] == {"dm": dm, "reference_mhz": 0, "constant": 0}
        with pytest.raises(chirpdb.Invalid, match="constant 0"):
            db.dedisperse(copy, 30.01)
    db.ingest(name, noise(100, 4), append=True)
    assert len(db.ingest(name, noise(100, 4, seed=2), append=True, header=old.header)) == len(old) + 200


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


def test_filtered_real_samples_do_not_follow_oversampled_channels(cluster, db, mirrored_and_oversampled, tmp_path):
    mirrored, oversampled = mirrored_and_oversampled
    for samples in mirrored, mirrored[...], mirrored[:500], mirrored.to_dask()[:500]:
        for options in {}, {"like": mirrored}, {"header": {}}:
            with pytest.raises(chirpdb.Invalid, match="OS_FACTOR"):
                db.ingest(oversampled.name, samples, append=True, **options)
    cluster.run("export", mirrored.ref, "-o", tmp_path / "x.npy")
    with pytest.raises(AssertionError, match="OS_FACTOR"):
        cluster.run("ingest", oversampled.name, tmp_path / "x.npy", "--append")


def test_a_profile_with_weights_is_not_joined_to_one_without(db, name, fold):
    profile = fold(0)
    db.ingest(name, profile)
    with pytest.raises(chirpdb.Invalid, match="new samples have none"):
        db.ingest(name, 2 * profile[...], append=True)
    later = fold(10_000)
    joined = db.ingest(name, 2 * later[...], like=later, append=True)
    assert_array_equal(joined.weights, np.concatenate([profile.weights, later.weights]))
    db.ingest(f"{name}.bare", 2 * profile[:8], like=profile, start=profile.start)
    with pytest.raises(chirpdb.Invalid, match="has none"):
        db.ingest(f"{name}.bare", later, append=True)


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


def test_an_equal_append_is_refused_though_its_model_has_no_start(db, name, noise):
    block = db.ingest(f"{name}.block", noise(64))
    db.ingest(name, noise(64, seed=2))
    db.ingest(name, block, append=True)
    with pytest.raises(chirpdb.Exists, match="already ends"):
        db.ingest(name, block, append=True)


def test_lazy_samples_keep_their_dm(db, name, noise):
    clean = db.dedisperse(db.ingest(name, noise(16000), **BAND), 0.01).result
    for way, lazy in ("dask", clean.to_dask()), ("xarray", clean.to_xarray()):
        assert db.ingest(f"{name}.{way}", lazy).info["dedispersed"] == clean.info["dedispersed"]
    x = clean.to_dask(64)
    parts = x[100:900, 0], x[[1, 500, 7]], x.blocks[1], x.partitions[2:4], x.vindex[[1, 500], 0, 0]
    loaded = clean.to_xarray().load()
    for i, part in enumerate([*parts, clean.to_xarray().isel(sample=slice(9, 99)), loaded, loaded[9:99]]):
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


def test_weights_do_not_pass_for_their_signal(db, name, noise):
    weights = db.ingest(name, noise(64)).weights
    for call in db.fft, db.drop, lambda response: db.filter(name, response):
        with pytest.raises(TypeError, match="weights"):
            call(weights)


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


def test_a_copy_with_another_bandwidth_keeps_only_a_rate_that_was_its_own(db, name, noise):
    for i, (described, rate) in enumerate([(BAND, 15e6), ({}, 15e6), (BAND | {"sample_rate_hz": 18e6}, 18e6)]):
        scan = db.ingest(f"{name}{i}", noise(64), **described)
        assert db.ingest(f"{name}{i}.fixed", scan[:], freq_mhz=1400, bw_mhz=15).sample_rate_hz == rate


def test_an_array_of_another_type_or_channels_keeps_its_models_rate(db, name, noise):
    scan = db.ingest(name, noise(64, 4), **BAND)
    power = db.ingest(f"{name}.power", abs(scan[:]) ** 2, like=scan, kind="filterbank", bw_mhz=-16)
    summed = db.ingest(f"{name}.summed", np.array(scan[:])[:, :, 0].sum(axis=1), like=scan, bw_mhz=16)
    assert power.sample_rate_hz == summed.sample_rate_hz == scan.sample_rate_hz


def test_a_slice_of_power_keeps_its_gaps_unasked(db, name, noise):
    db.ingest(name, noise(16_000), **BAND)
    db.ingest(name, noise(16_000, seed=2), append=True, start="2025-01-01T00:00:00.002")
    power = db.dedisperse(name, 0.01, output="filterbank", channels=4, average=16, into=f"{name}.f").result
    part = db.ingest(f"{name}.part", power[10:-10])
    assert part.kind == "filterbank"
    assert_array_equal(part.weights, power.weights[10:-10])
    assert not np.all(part.weights)

    profile = db.dedisperse(name, 0.01, output="profile", period=1e-4, bins=4, subint=2e-4, into=f"{name}.p").result
    plain = db.ingest(f"{name}.plain", profile[1:])
    assert_array_equal(np.asarray(plain.weights) == 0, profile.weights[1:] == 0)
    assert not np.all(plain.weights)


def test_a_mask_is_not_overlooked_in_a_lazy_array_or_a_list(db, name):
    rows = np.ma.masked_greater(np.arange(8.0).reshape(4, 2), 6)
    lazy = dask.array.from_array(rows, asarray=False)
    for data in lazy, list(rows), [lazy, lazy], collections.deque(rows):
        with pytest.raises(chirpdb.Invalid, match="masked"):
            db.ingest(name, data)
