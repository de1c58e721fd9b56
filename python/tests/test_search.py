"""A search's table and series, through Python and the commands."""

import numpy as np
import pandas
import pytest
from conftest import BINARY

import chirpdb

PERIOD = 0.13


@pytest.fixture(scope="module")
def table(cluster, db, tmp_path_factory):
    """That of four pulses at DM 200, beside a carrier and mains impulses."""
    path = tmp_path_factory.mktemp("search") / "raw.dada"
    options = ["--samples", 1 << 21, "--freq", 800, "--bw", 4, "--dm", 200, "--period", PERIOD, "--brightness", 0.03]
    cluster.run("generate", "-o", path, *options, "--carrier", 2, "--mains", 0.5)
    cluster.run("ingest", "bursts", path, "--header", "TELESCOPE=DE601")
    return db.search("bursts", "0:400:1", max_width=0.002, into="bursts.pulses").result


def test_the_table_has_each_pulse_once(db, table):
    pulses = db.pulses("bursts.pulses")
    assert list(pulses.pulse) == [0, 1, 2, 3]
    assert list(pulses.dm) == pytest.approx([200] * 4, abs=1)
    assert np.diff(pulses.recording_time) == pytest.approx(PERIOD, abs=1e-4)
    assert list((pulses.utc - pandas.Timestamp(table.start)).dt.total_seconds()) == pytest.approx(pulses.time, abs=1e-6)
    cut = db.dedisperse("bursts", 200, from_=pulses.recording_time[2] - 0.001, duration=0.002).result
    assert abs(cut[:, 0, 0]).argmax() / cut.sample_rate_hz == pytest.approx(0.001, abs=64e-6)
    assert [s.name for s in db.list("bursts", kind="pulses")] == ["bursts.pulses"]


def test_an_empty_table_has_its_columns(cluster, db, table, name, tmp_path):
    empty = db.search("bursts", 200, sigma=1000, into=name).result.pulses()
    assert empty.empty and list(empty) == list(table.pulses()) and empty.snr.dtype == float
    assert cluster.run("plot", name, "-o", tmp_path / "none.png")["caption"] == "No pulses"


def test_a_search_that_meets_its_limit_warns(db, table, name):
    with pytest.warns(UserWarning, match="limit of 2 pulses"):
        db.search("bursts", "0:400:1", max_width=0.002, most=2, into=name)
    assert sorted(db.pulses(name).snr) == pytest.approx(sorted(table.pulses().snr)[2:], abs=0.02)


def test_exports_and_dumps_hold_the_same_rows(cluster, db, table, name, tmp_path):
    pulses = table.pulses()
    cluster.run("export", table.ref, "-o", tmp_path / "late.csv", "--from", 2 * PERIOD)
    late = pandas.read_csv(tmp_path / "late.csv", dtype={"dm": float, "reference": float})
    assert list(late) == list(pulses)
    pandas.testing.assert_frame_equal(late.drop(columns="utc"), pulses[2:].drop(columns="utc").reset_index(drop=True))
    cluster.run("dump", table.ref, "-o", tmp_path / "table.dump")
    cluster.run("load", name, tmp_path / "table.dump")
    pandas.testing.assert_frame_equal(db.pulses(name), pulses)


def test_singlepulse_spares_the_inf_of_a_series(cluster, db, table, name, tmp_path):
    db.search("bursts", 200, output="series", into=name)
    cluster.run("export", name, "-o", tmp_path / "x.dat", "--start", 100)
    (tmp_path / "x.dat").rename(tmp_path / "x.fft")
    described = (tmp_path / "x.inf").read_text()
    with pytest.raises(AssertionError, match="another epoch"):  # the command fails
        cluster.run("export", table.ref, "-o", tmp_path / "x.singlepulse")
    assert (tmp_path / "x.inf").read_text() == described
    cluster.run("export", table.ref, "-o", tmp_path / "y.singlepulse")
    own = (tmp_path / "y.inf").read_text()
    (tmp_path / "y.inf").write_text(own.replace("(MJD)", "(MJD) of another list"))
    cluster.run("export", table.ref, "-o", tmp_path / "y.singlepulse")
    with pytest.raises(AssertionError, match="takes its epoch"):
        cluster.run("export", name, "-o", tmp_path / "y.dat", "--start", 100)
    assert (tmp_path / "y.inf").read_text() == own


def test_singlepulse_points_into_the_dat_of_its_dm(cluster, db, table, name, tmp_path):
    series = db.search("bursts", "198:202:0.5", output="series", into=name).result
    assert list(series.dms) == [198 + i / 2 for i in range(9)]
    written = cluster.run("export", name, "-o", tmp_path / "x.dat")
    assert len(written["files"]) == 9
    assert written["note"] == cluster.run("export", name, "-o", tmp_path / "one.dat", "--dm", 200)["note"]
    cluster.run("export", table.ref, "-o", tmp_path / "x.singlepulse")
    rows = np.loadtxt(tmp_path / "x.singlepulse")
    assert len(rows) == 4
    epochs = [
        line for inf in ("x.inf", "one.inf") for line in (tmp_path / inf).read_text().splitlines() if "MJD" in line
    ]
    assert epochs[0] == epochs[1]
    for dm, _, _, sample, width in rows:
        dat = np.fromfile(tmp_path / f"x_DM{dm:.2f}.dat", np.float32)
        np.testing.assert_array_equal(dat, series[:, list(series.dms).index(dm), 0])
        assert abs(dat[int(sample) - 50 : int(sample) + 50].argmax() - 50) <= width // 2
        assert f"(cm-3 pc)           =  {dm:g}\n" in (tmp_path / f"x_DM{dm:.2f}.inf").read_text()
    cluster.run("verify", name)


def test_a_table_says_at_which_frequency_it_times_its_pulses(cluster, db, table, name, tmp_path):
    found = db.search("bursts", "200", band="800:802", into=name).result
    cluster.run("export", name, "-o", tmp_path / "x.csv")
    assert set(found.pulses().reference) == set(pandas.read_csv(tmp_path / "x.csv").reference) == {801}


def test_exported_series_can_be_ingested(cluster, db, table, name, tmp_path):
    series = db.search("bursts", "199:201:1", output="series", into=name).result
    cluster.run("export", name, "-o", tmp_path / "x.npy")
    cluster.run("ingest", f"{name}.back", tmp_path / "x.npy")
    cluster.run("dump", f"{name}.back", "-o", tmp_path / "x.dump")
    cluster.run("load", f"{name}.loaded", tmp_path / "x.dump")
    np.testing.assert_array_equal(db[f"{name}.loaded"][:], series[:])
    with pytest.raises(AssertionError, match="DMs are not known"):
        cluster.run("export", f"{name}.back", "-o", tmp_path / "x.dat")


def test_a_table_is_not_taken_for_samples(cluster, db, table, name, tmp_path):
    with pytest.raises(chirpdb.Invalid, match="no job takes"):
        db.fft(table)
    with pytest.raises(chirpdb.Invalid, match="no job takes"):
        db.filter("bursts", table)
    with pytest.raises(chirpdb.Invalid, match="only a search makes"):
        db.ingest(name, table)
    with pytest.raises(chirpdb.Invalid, match="not a table of pulses"):
        db.pulses("bursts")
    with pytest.raises(AssertionError, match=r"use pulses\(\)"):
        cluster.run("sql", "SELECT * FROM stats('bursts.pulses')")
    with pytest.raises(AssertionError, match="csv or .singlepulse"):
        cluster.run("export", table.ref, "-o", tmp_path / "x.fil")


def test_a_loaded_table_names_no_input_that_is_now_another_recording(new_cluster, db, table, tmp_path, monkeypatch):
    monkeypatch.setenv("CHIRPDB_COMMAND", str(BINARY))
    inputs = "SELECT DISTINCT input FROM pulses('{}')"
    db.dump(table, tmp_path / "table")
    db.load(tmp_path / "table", "bursts.loaded_table")
    assert db.sql(inputs.format("bursts.loaded_table")) == [{"input": "bursts@1"}]
    db.drop("bursts.loaded_table")
    for other in new_cluster():
        with chirpdb.connect(other.directory) as there:
            there.load(tmp_path / "table")
            there.ingest("bursts", np.ones(1 << 21, np.complex64), freq_mhz=800, bw_mhz=4)
            inputs = there.sql(inputs.format(table.name))
            with pytest.raises(chirpdb.Error, match="now mean other data"):
                there.sql(f"EXTRACT (SELECT input FROM pulses('{table.name}')) WITH (duration = 0.01)")
    assert inputs == [{"input": None}]
