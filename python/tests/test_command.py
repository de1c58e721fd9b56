"""The calls that run the command, and a night's exports."""

import shutil

import numpy as np
import pytest
from conftest import BINARY

import chirpdb


@pytest.fixture(autouse=True)
def command(monkeypatch):
    monkeypatch.setenv("CHIRPDB_COMMAND", str(BINARY))


def test_files_figures_and_sql(db, cluster, name, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    cluster.run("generate", "-o", tmp_path / "-a b.dada", "--samples", 100_000, "--dm", 1)
    scan = db.ingest_files(name, "-a b.dada", freq_mhz=1300, header={"NOTE": 'x, "y"=z', "SOURCE": "Vela"})
    assert (scan.freq_mhz, scan.header["NOTE"]) == (1300, 'x, "y"=z')
    assert db.export(scan, "part.npy", start=5, samples=10)["file"] == "part.npy"
    np.testing.assert_array_equal(np.load("part.npy"), scan[5:15])
    db.plot(scan, tmp_path / "band.png", kind="spectrum", band=(1290, 1300), from_=0.0001)
    db.plot(db.fft(scan), "job.png")
    assert {(tmp_path / file).read_bytes()[1:4] for file in ("band.png", "job.png")} == {b"PNG"}
    assert db.sql(f"SELECT 1; SELECT source FROM signals WHERE name = '{name}'") == [{"source": "Vela"}]
    with pytest.raises(chirpdb.NotFound, match="absent"):
        db.export("absent", "x.npy")
    with pytest.raises(chirpdb.Error, match="zero"):
        db.sql("SELECT 1; SELECT 1/0")
    monkeypatch.setenv("CHIRPDB_COMMAND", str(tmp_path / "none"))
    with pytest.raises(chirpdb.NotFound, match="CHIRPDB_COMMAND"):
        db.sql("SELECT 1")


def test_sql_has_the_errors_and_limits_of_other_calls(db):
    with pytest.raises(chirpdb.NotFound):
        db.sql("SELECT * FROM stats('absent')")
    with pytest.raises(chirpdb.Invalid):
        db.sql("SELEKT 1")
    assert db.sql(f"SELECT length('{'x' * 200_000}') AS n") == [{"n": 200_000}]
    with pytest.raises(chirpdb.Invalid):
        db.sql(f"SELECT length('{'x' * 3_000_000}')")


def test_none_removes_a_files_key(db, cluster, name, tmp_path):
    cluster.run("generate", "-o", tmp_path / "a.dada", "--samples", 1000, "--dm", 0)
    assert "SOURCE" not in db.ingest_files(name, tmp_path / "a.dada", header={"SOURCE": None}).header


def test_a_pulse_that_was_found_so_far_is_drawn_though_the_recording_is_longer(db, cluster, name, tmp_path):
    options = "--samples", 1_500_000, "--bw", 16, "--dm", 100, "--period", 0.03, "--width", 0.0002
    cluster.run("generate", "-o", tmp_path / "a.dada", *options)
    db.ingest_files(name, tmp_path / "a.dada")
    db.search(name, "50:150:50", so_far=True, max_width=0.001, into=f"{name}.whole")
    request = db.info(f"{name}.whole")["made_by"]["request"]
    db._submit(request | {"input_samples": 1 << 20, "into": f"{name}.found", "key": None}).wait()
    db.plot(f"{name}.found", tmp_path / "pulse.png", pulse=0)
    assert (tmp_path / "pulse.png").read_bytes()[1:4] == b"PNG"


@pytest.mark.parametrize("by_ephemeris", [False, True])
def test_a_label_is_folded_and_exported(db, name, noise, tmp_path, by_ephemeris):
    if by_ephemeris and not shutil.which("tempo2"):
        pytest.skip("needs tempo2")
    par = "PSRJ J0900-4500\nRAJ 09:00:30\nDECJ -45:00:30\nF0 640.1\nPEPOCH 59000\nDM 1.25\n"
    phase = {"par": par, "site": "pks"} if by_ephemeris else {"period": 0.01, "output": "profile"}
    band = {"freq_mhz": 300, "bw_mhz": 0.1}
    scans = [db.ingest(f"{name}.{i}", noise(100_000), start=f"2020-06-0{i}T09:00:00Z", **band) for i in (1, 2, 3)]
    options = {"dm": 100, "channels": 16, "bins": 8, "subint": 0.25, "into": "{}.p", "label": name, **phase}
    jobs = db.submit_all("dedisperse", [*scans, "absent"], **options)
    assert [refused for refused, _ in jobs.refused] == ["absent"]
    lengths = [job.wait() for job in jobs][0].result.subint_seconds
    np.testing.assert_allclose(lengths, [0.25, 0.25, 0.25, 0.2524], atol=4e-4)  # the sweep makes no fifth
    made = db.export(None, tmp_path / "{}.ar", label=name)["exports"]
    assert [one["file"] for one in made] == [str(tmp_path / f"{scan.name}.p.ar") for scan in scans]
    with pytest.raises(chirpdb.Invalid, match="every result"):
        db.export(None, tmp_path / "one.ar", label=name)
    with pytest.raises(chirpdb.Invalid, match="3.p@1 was not written"):
        db.export(None, tmp_path / "{}.dada", label=name)
