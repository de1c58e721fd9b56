"""Gaps and weights, from a recording that lacks a file to exports and plots."""

import numpy as np
import pytest

SAMPLES = 1 << 16  # in a file


@pytest.fixture(scope="module")
def lossy(cluster, tmp_path_factory):
    """Noise of power 400 in two channels, without the second of its four files."""
    folder, rng = tmp_path_factory.mktemp("lossy"), np.random.default_rng(1)
    for part in (0, 2, 3):
        header = (
            "HDR_VERSION 1.0\nHDR_SIZE 4096\nFREQ 400\nBW 2\nTSAMP 1\nNBIT 8\nNDIM 2\nNPOL 2\nNCHAN 2\n"
            f"ORDER TFP\nUTC_START 2021-03-04-12:10:00\nOBS_OFFSET {part * SAMPLES * 8}\n"
        )
        samples = rng.normal(0, 10, SAMPLES * 8).round().astype(np.int8)
        (folder / f"{part}.dada").write_bytes(header.encode().ljust(4096, b"\0") + samples.tobytes())
    cluster.run("ingest", "lossy", *folder.iterdir())
    return "lossy"


@pytest.mark.parametrize("method", ["blocks", "transpose"])
def test_voltages_keep_their_gaps(cluster, db, lossy, name, method, tmp_path):
    cluster.run("dedisperse", lossy, "--dm", 30, "--method", method, "--into", name)
    result = db[name]
    (gap,) = result.gaps()
    assert (gap["streams"], gap["to"] - gap["from"], gap["swept"]) == (4, SAMPLES, True)
    weights = result.weights[...]
    assert weights.shape == result.shape
    np.testing.assert_allclose((1 - weights).sum(0, np.float64), SAMPLES, atol=1)
    np.testing.assert_array_equal(result.weights[5::7, 1, 1], weights[5::7, 1, 1])
    ramp = (weights > 0.1) & (weights < 0.9)
    assert np.mean(abs(result[...][ramp]) ** 2 / weights[ramp]) == pytest.approx(200, rel=0.03)
    assert "gaps" in cluster.run("export", name, "-o", tmp_path / "v.dada")["note"]
    for kind in ("pulse", "waterfall", "spectrum"):
        cluster.run("plot", name, "--kind", kind, "-o", tmp_path / "v.png")


def test_a_filterbank_is_filled_for_searches(cluster, db, lossy, name, tmp_path):
    cluster.run("dedisperse", lossy, "--dm", 30, "--output", "filterbank", "--average", 1024, "--into", name)
    cluster.run("redistribute", name, "--distributed-by", "stream")
    cluster.run("verify", name)
    values, weights = db[name][...], db[name].weights[...]
    assert db[name].info["gap_samples"] >= 2 * 64
    assert (values[weights == 0] == 0).all()
    np.testing.assert_allclose(values[weights > 0.3], 400, rtol=0.15)

    assert "local mean" in cluster.run("export", name, "-o", tmp_path / "f.dat")["note"]
    series, off = np.fromfile(tmp_path / "f.dat", np.float32), np.flatnonzero(weights.sum((1, 2)) == 0)
    np.testing.assert_allclose(series[off], 800, rtol=0.02)
    lines = [line.split("=")[1] for line in (tmp_path / "f.inf").read_text().splitlines() if "On/Off" in line]
    assert [[int(n) for n in line.split(",")] for line in lines] == [[0, off[0] - 1], [off[-1] + 1, len(series) - 1]]
    cluster.run("export", name, "--start", off[3], "--samples", 4, "-o", tmp_path / "within.dat")
    np.testing.assert_allclose(np.fromfile(tmp_path / "within.dat", np.float32), 800, rtol=0.02)

    cluster.run("export", name, "-o", tmp_path / "f.npy")
    np.testing.assert_array_equal(np.load(tmp_path / "f.weights.npy"), weights)

    cluster.run("fft", name, "--into", f"{name}.spectrum")
    cluster.run("ifft", f"{name}.spectrum", "--into", f"{name}.again")
    assert (db[f"{name}.again"].weights[...][weights == 0] == 0).all()


def test_a_profile_keeps_its_counts_and_lengths(cluster, db, lossy, name, tmp_path):
    fold = ["--output", "profile", "--period", 0.1, "--bins", 10, "--subint", 0.2, "--products", 4]
    cluster.run("dedisperse", lossy, "--dm", 30, "--edges", "wrap", *fold, "--into", name)
    cluster.run("verify", name)
    profile = db[name]
    np.testing.assert_allclose(profile.subint_seconds, [0.2, 4e-6 * SAMPLES - 0.2])
    weights = profile.weights[...]
    np.testing.assert_allclose(weights.sum(0), 3 * SAMPLES, rtol=1e-6)
    assert (weights[-3:] == 0).all()
    np.testing.assert_allclose(profile[:, :, 0][weights[:, :, 0] > 2000], 200, rtol=0.07)
    assert "262" in cluster.run("plot", name, "-o", tmp_path / "p.png")["caption"]


@pytest.mark.parametrize("output", ["voltage", "filterbank", "profile"])
def test_a_result_stored_again_keeps_its_gaps(cluster, db, lossy, name, output, tmp_path):
    options = {"filterbank": {"channels": 8, "products": 4}, "profile": {"period": 0.1, "bins": 10, "subint": 0.1}}
    result = db.dedisperse(lossy, 30, output=output, **options.get(output, {})).result
    cluster.run("export", result.ref, "-o", tmp_path / "x.npy")
    cluster.run("ingest", f"{name}.npy", tmp_path / "x.npy")
    values, weights = np.asarray(result), result.weights[...]
    np.testing.assert_array_equal(np.load(tmp_path / "x.npy"), values)
    assert (weights == 0).any()
    for copy in db[f"{name}.npy"], db.ingest(name, values), db.ingest(f"{name}.like", values.copy(), like=result):
        np.testing.assert_array_equal(copy[...], values)
        np.testing.assert_allclose(copy.weights[...], weights, atol=1e-6)


@pytest.mark.parametrize("output", ["filterbank", "profile"])
def test_a_part_of_a_result_keeps_its_weights(db, lossy, name, output):
    options = {"period": 0.1, "bins": 10, "subint": 0.03} if output == "profile" else {"average": 256}
    result = db.dedisperse(lossy, 30, output=output, channels=8, products=4, **options).result
    weights = result.weights[10:, 6:1:-2]
    assert len(np.unique(weights)) > 3
    for i, whole in enumerate([result, result[...], result.to_dask()]):
        copy = db.ingest(f"{name}.{i}", whole[10:, 6:1:-2], like=result, distributed_by="stream")
        np.testing.assert_array_equal(copy.weights, weights)


def test_the_weights_of_a_copy_serve_as_a_results_do(cluster, db, lossy, name, tmp_path):
    result = db.dedisperse(lossy, 30, output="filterbank", channels=8, average=1).result  # of several batches
    copy, weights = db.ingest(name, result), result.weights[...]
    assert db.ingest(name, result).ref == copy.ref
    cluster.run("redistribute", name, "--distributed-by", "stream")
    cluster.run("check", name)
    filtered = db.filter(name, db.ingest(f"{name}.ones", np.ones(len(copy)))).result
    cluster.run("verify", filtered.ref)
    db.dump(name, tmp_path / "x.dump")
    for signal in db[name], filtered, db.load(tmp_path / "x.dump", f"{name}.loaded"):
        np.testing.assert_array_equal(signal.weights, weights)
    for signal, file in (result, "a.dat"), (copy, "b.dat"):
        cluster.run("export", signal.ref, "-o", tmp_path / file)
    assert (tmp_path / "a.dat").read_bytes() == (tmp_path / "b.dat").read_bytes()


def test_an_exported_array_needs_its_own_weights(cluster, db, lossy, name, tmp_path):
    for dm in 30, 31:
        result = db.dedisperse(lossy, dm, output="filterbank", edges="wrap").result
        cluster.run("export", result.ref, "-o", tmp_path / f"{dm}.npy")
    for _ in range(2):
        cluster.run("ingest", f"{name}.sound", tmp_path / "30.npy")
    (tmp_path / "31.weights.npy").replace(tmp_path / "30.weights.npy")
    for dm, cause in (30, "not the weights of"), (31, "keep the two files together"):
        with pytest.raises(AssertionError, match=cause):
            cluster.run("ingest", name, tmp_path / f"{dm}.npy")


def test_a_gap_beyond_the_end_is_listed_and_kept(cluster, db, lossy, name, tmp_path):
    """The gap begins just after the result ends, and the lower frequencies fall in it."""
    result = db.dedisperse(lossy, 300, duration=0.06).result
    (gap,) = result.gaps()
    weights = result.weights[...]
    assert gap["from"] > len(result)
    assert weights.min() < 0.5
    cluster.run("export", result.ref, "--start", 1000, "-o", tmp_path / "x.npy")
    cluster.run("ingest", f"{name}.npy", tmp_path / "x.npy")
    np.testing.assert_allclose(db[f"{name}.npy"].weights[...], weights[1000:], atol=1e-6)
    np.testing.assert_allclose(db.ingest(name, result).weights[...], weights, atol=1e-6)
    # What is appended is valid, and takes the gap's place.
    longer = db.ingest(name, np.ones((50_000, 2, 2), np.complex64), append=True)
    assert (longer.gaps(), longer.info["gap_samples"], longer.weights[...].min()) == ([], 0, 1)


def test_a_fil_has_the_local_mean_in_gaps(cluster, db, lossy, tmp_path):
    result = db.dedisperse(lossy, 30, output="filterbank", channels=8, average=256, products=4).result
    power, weights = result[:, ::-1, :2].sum(2), result.weights[:, ::-1, 0]
    assert "local mean" in cluster.run("export", result.ref, "-o", tmp_path / "f.fil")["note"]
    written = np.frombuffer((tmp_path / "f.fil").read_bytes().partition(b"HEADER_END")[2], "<f4").reshape(power.shape)
    np.testing.assert_allclose(written[weights >= 0.5], power[weights >= 0.5], rtol=1e-6)
    assert (weights == 0).any(0).all()
    np.testing.assert_allclose(written[weights == 0], 400, rtol=0.02)


@pytest.fixture(scope="module")
def zapped_over_a_gap(cluster, db, lossy):
    cluster.run("dedisperse", lossy, "--dm", 5, "--into", "lossy.swept")
    cluster.run("dedisperse", "lossy.swept", "--dm", 5, "--zap-time", "0.05:0.15", "--into", "lossy.zapped")
    return db["lossy.zapped"]


def test_a_time_that_is_zapped_over_a_gap_counts_once(zapped_over_a_gap):
    assert zapped_over_a_gap.info["gap_samples"] == pytest.approx(4 * 100_000, abs=8)


def test_the_listed_gaps_of_a_result_add_up(zapped_over_a_gap):
    info = zapped_over_a_gap.info
    for gaps in zapped_over_a_gap.gaps(), info["gaps"]:
        assert sum(gap["streams"] * (gap["to"] - gap["from"]) for gap in gaps) == info["gap_samples"]
        assert len(gaps) == info["gap_count"]


def test_a_copy_keeps_a_swept_gap_that_the_listing_cuts(cluster, db, lossy, name, tmp_path):
    """The zapped time has all of the gap at the reference frequency, but not at the others."""
    swept = db.dedisperse(lossy, 30, edges="pad").result
    cluster.run("dedisperse", swept.ref, "--dm", 30, "--zap-time", "0.065:0.132", "--into", name)
    result = db[name]
    weights = result.weights[...]
    assert [gap.get("swept", False) for gap in result.gaps()] == [False]
    assert ((weights > 0.1) & (weights < 0.9)).any()
    cluster.run("verify", name)
    cluster.run("export", name, "-o", tmp_path / "x.npy")
    cluster.run("ingest", f"{name}.npy", tmp_path / "x.npy")
    for copy in db[f"{name}.npy"], db.ingest(f"{name}.array", result):
        np.testing.assert_allclose(copy.weights[...], weights, atol=1e-6)


def test_a_gap_that_sweeps_across_a_bandpass_leaves_the_level(db, name, noise):
    white = noise(1 << 20).ravel()
    sloped = np.fft.ifft(np.fft.fft(white) * np.sqrt(1 + 0.4 * np.fft.fftfreq(len(white))))
    db.ingest(name, sloped[:480_000], freq_mhz=1400, bw_mhz=16, start="2025-01-01T00:00:00")
    scan = db.ingest(name, sloped[640_000:], append=True, start="2025-01-01T00:00:00.04")
    result = db.dedisperse(scan, 150, output="filterbank", channels=1, average=16384).result
    power, weights = result[:, 0, 0], result.weights[:, 0, 0]
    np.testing.assert_allclose(power[weights > 0.5], np.median(power[weights > 0.99]), rtol=0.04)
