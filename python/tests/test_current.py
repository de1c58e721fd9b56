"""One line keeps every pulsar's folds up to date, and makes the same decisions from the command, SQL and Python."""

import os
import shutil
import subprocess

import numpy as np
import pytest
from conftest import BINARY

import chirpdb

PAR = "PSRJ {}\nRAJ 09:00:30\nDECJ -45:00:30\nF0 640.1\nPEPOCH 59000\nDM 1.25\n"
A, B = "J0900-4500", "J0901-4500"


@pytest.fixture
def scan(db, name, noise):
    def ingest(suffix, source, mhz=1400):
        header = {"SOURCE": source, "TELESCOPE": "pks"}
        start = "2020-06-01T09:00:00Z"
        return db.ingest(f"{name}.{suffix}", noise(20_000), freq_mhz=mhz, bw_mhz=1, start=start, header=header)

    return ingest


@pytest.mark.skipif(not shutil.which("tempo2"), reason="needs tempo2")
def test_only_an_edited_pulsar_is_folded_again(cluster, db, name, scan, tmp_path, monkeypatch):
    scans = [scan("a", A), scan("b", B)]
    for source in (A, B):
        (tmp_path / f"{source}.par").write_text(PAR.format(source))
    options = {"par": tmp_path / "{source}.par", "into": "{}.{source}", "if_stale": True}

    def by_command():
        flags = "--par", options["par"], "--into", options["into"], "--if-stale"
        return [f"{j['signal']}@{j['version']}" for j in cluster.run("dedisperse", "--prefix", name, *flags)["jobs"]]

    def by_python():
        return [result.ref for result in db.submit_all("dedisperse", scans, **options).results]

    assert by_command() == [f"{name}.a.{A}@1", f"{name}.b.{B}@1"]
    (tmp_path / f"{A}.par").write_text("# checked\n" + PAR.format(A))
    with monkeypatch.context() as without_tempo2:
        without_tempo2.setenv("PATH", str(tmp_path))
        assert by_command() == by_python() == []
        job = db.dedisperse(scans[0].name, **options)
        assert (job.current, job.refresh().cancel().result.ref) == (True, f"{name}.a.{A}@1")
    (tmp_path / f"{B}.par").write_text(PAR.format(B).replace("640.1", "640.2"))
    assert (by_python(), by_command()) == ([f"{name}.b.{B}@2"], [])
    (tmp_path / f"{B}.par").write_text(PAR.format(B))  # the edit is undone
    assert (by_command(), by_python()) == ([f"{name}.b.{B}@3"], [])


@pytest.mark.skipif(not shutil.which("tempo2"), reason="needs tempo2")
def test_several_pulsars_of_one_job_need_no_second_run_of_tempo2(db, scan, monkeypatch, tmp_path):
    options = {"par": [PAR.format(A), PAR.format(B).replace("1.25", "2.5")], "if_stale": True}
    first = db.dedisperse(recording := scan("a", A), **options)
    monkeypatch.setenv("PATH", str(tmp_path))
    again = db.dedisperse(recording, **options)
    assert (again.current, again.id, again.info["results"]) == (True, first.id, first.info["results"])


def test_a_source_cannot_leave_its_folder_or_stop_the_others(cluster, db, name, scan, tmp_path):
    (tmp_path / "in").mkdir()
    polyco = f"{A[1:]} 1-Jun-20 90000.00 59001.375 1.25 0.0 -6.0\n0.0 640.1 7 60 3 1400.0\n0.0 0.0 0.0\n"
    for path in (f"in/{A}", "outside"):
        (tmp_path / path).write_text(polyco)
    scans = [scan("a", "../outside"), scan("b", B), scan("c", A), scan("d", "unknown")]
    options = {"dm": 1, "output": "profile", "polyco": tmp_path / "in" / "{source}", "if_stale": True}
    jobs = db.submit_all("dedisperse", scans, **options)
    assert [(ref, type(error)) for ref, error in jobs.refused] == [
        (scans[0].ref, chirpdb.Invalid),
        (scans[1].ref, chirpdb.NotFound),
        (scans[3].ref, chirpdb.Invalid),
    ]
    assert [job.wait().info["request"]["input"] for job in jobs] == [scans[2].ref]

    flags = "--dm", "1", "--output", "profile", "--polyco", options["polyco"], "--if-stale"
    environment = os.environ | {"CHIRPDB_CLUSTER": str(cluster.directory)}
    ran = subprocess.run(
        [BINARY, "dedisperse", "--prefix", name, *flags], env=environment, capture_output=True, text=True, check=False
    )
    assert (ran.returncode, ran.stdout) == (1, "1 result is current\n")
    for cause in ("can't be part of a name", "no such file", "has no SOURCE"):
        assert cause in ran.stderr
    with pytest.raises(chirpdb.Invalid, match="can't be part of a name"):
        db.fft(scans[0], into="{source}")


def test_a_join_and_a_loaded_result_are_current_in_sql(db, name, scan, tmp_path, monkeypatch):
    monkeypatch.setenv("CHIRPDB_COMMAND", str(BINARY))
    db.join(name, [scan("low", A), scan("high", A, 1401)])
    options = "WITH (dm = 1, if_stale) INTO '{}.{source}'"
    each = f"DEDISPERSE (SELECT name FROM signals WHERE recording AND name LIKE '{name}%') {options}"
    assert [row["state"] for row in db.sql(each)] == ["done"] * 3
    assert db.sql(each) == []
    assert [(r["state"], r["version"]) for r in db.sql(f"DEDISPERSE {name} {options}")] == [("current", 1)]
    db.dump(result := f"{name}.low.{A}", tmp_path / "result.dump")
    db.drop(result)
    db.load(tmp_path / "result.dump")
    db.drop(f"{name}.{A}")
    assert [(row["signal"], row["version"]) for row in db.sql(each)] == [(f"{name}.{A}", 2)]


def test_a_copy_has_each_version_of_an_appended_recording(db, name, scan, tmp_path, monkeypatch):
    monkeypatch.setenv("CHIRPDB_COMMAND", str(BINARY))
    first = scan("a", A)
    second = db.ingest(first.name, np.ones(100, np.complex64), append=True, start="2020-06-01T09:00:00.02Z")

    def copy():
        done = db.dump_all(tmp_path / "{}.dump", prefix=f"{name}.a", kind="recording", if_stale=True)
        return [os.path.basename(dump["file"]) for dump in done["dumps"]], done["current"]

    assert (copy(), copy()) == (([f"{first.ref}.dump", f"{second.ref}.dump"], 0), ([], 2))
    assert db.load(tmp_path / f"{second.ref}.dump", f"{name}.back").info["checksum"] == second.info["checksum"]


def test_a_profiles_snr_is_that_of_its_figure_and_near_psrstats(db, name, tmp_path, monkeypatch):
    monkeypatch.setenv("CHIRPDB_COMMAND", str(BINARY))
    random, rate = np.random.default_rng(1), 1_000_000
    gain = np.sqrt(1 + 0.3 * (np.arange(rate) % 10_000 // 500 == 5))
    samples = (random.standard_normal((rate, 2)) @ [1, 1j] * gain).astype(np.complex64)
    header = {"SOURCE": A, "TELESCOPE": "pks", "RA": "09:00:30", "DEC": "-45:00:30"}
    db.ingest(name, samples, freq_mhz=1400, bw_mhz=1, start="2020-06-01T09:00:00Z", header=header)
    folded = db.dedisperse(name, 0, output="profile", period=0.01, bins=512, channels=4, subint=0.1).result
    [row] = db.sql(f"SELECT snr, phase, width FROM signals, profile(name) WHERE name = '{folded.name}'")
    assert row == pytest.approx({"snr": 0.3 * (0.05 * rate) ** 0.5, "phase": 0.275, "width": 0.05}, rel=0.15)
    assert db.plot(folded, tmp_path / "profile.png")["caption"].startswith(f"S/N {row['snr']:.1f} ")
    with pytest.raises(chirpdb.Invalid, match="no folded turn"):
        db.sql(f"SELECT snr FROM profile('{name}')")
    if shutil.which("psrstat"):
        db.export(folded, archive := tmp_path / "profile.ar")
        theirs = subprocess.check_output(["psrstat", "-jFTp", "-Qq", "-c", "snr=pdmp,snr", archive], text=True)
        assert row["snr"] == pytest.approx(float(theirs), rel=0.15)


def test_taps_that_are_withdrawn_leave_their_results_stale(db, name, scan):
    recording, taps = scan("a", A), db.ingest(name, np.ones(3, np.float32))

    def filtered():
        job = db.filter(recording, taps=name, if_stale=True)
        return job.result.version, job.current

    assert (filtered(), filtered()) == ((1, False), (1, True))
    newer = db.ingest(taps.name, np.ones(2, np.float32), append=True)
    assert filtered() == (2, False)
    assert db.filter(recording, taps=taps, if_stale=True).current
    db.drop(newer)
    assert (filtered(), filtered()) == ((3, False), (3, True))
