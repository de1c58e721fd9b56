"""Folding by an ephemeris."""

import shutil
from pathlib import Path

import numpy as np
import pytest

import chirpdb

PAR = "PSRJ J0900-4500\nRAJ 09:00:30\nDECJ -45:00:30\nF0 640.1\nPEPOCH 59000\nDM 1.25\n"


@pytest.fixture
def scan(db: chirpdb.Client) -> chirpdb.Signal:
    if "par.scan" in db:
        return db["par.scan"]
    return db.ingest("par.scan", np.ones(20_000, np.complex64), freq_mhz=1400, bw_mhz=1, start="2020-06-01T09:00:00Z")


def test_a_missing_tempo2_is_named(
    db: chirpdb.Client, scan: chirpdb.Signal, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(chirpdb.Invalid, match="needs the program tempo2"):
        db.dedisperse(scan, par=PAR, site="pks")
    with pytest.raises(chirpdb.Invalid, match="--site"):
        db.dedisperse(scan, par=PAR)


@pytest.mark.skipif(not shutil.which("tempo2"), reason="needs tempo2")
def test_an_ephemeris_gives_the_dm_and_the_phase(db: chirpdb.Client, scan: chirpdb.Signal) -> None:
    db.dedisperse(scan, par=PAR, site="Murriyang", into="par.profile")
    made = db.info("par.profile")["made_by"]["request"]
    assert (made["dm"], made["output"], made["par"]) == ([1.25], "profile", PAR)
    assert made["predictor"].startswith("ChebyModelSet 1 ")
    with pytest.raises(chirpdb.Invalid, match="nowhere"):
        db.dedisperse(scan, par=PAR, site="nowhere")


@pytest.mark.skipif(not shutil.which("tempo2"), reason="needs tempo2")
def test_an_ephemeris_is_followed_across_a_leap_second(db: chirpdb.Client) -> None:
    """Four seconds hold the same number of turns each, so pulses at the first second's period stay in their bin."""
    rate, par = 20_000, PAR.replace("640.1", "10.3")
    time = np.arange(4 * rate) / rate
    pulses = 100 * (time * 10.3 % 1 < 0.01).astype(np.complex64)
    scan = db.ingest("par.leap", pulses, freq_mhz=1400, bw_mhz=rate / 1e6, start="2016-12-31T23:59:58.5Z")
    profile = db.dedisperse(scan, 0, par=par, site="pks", bins=32, subint=0.5, into="par.leap.profile").result
    peaks = np.asarray(profile).reshape(-1, 32).argmax(1)
    assert len(peaks) == 8
    assert len(set(peaks)) == 1


@pytest.mark.skipif(not shutil.which("tempo2"), reason="needs tempo2")
def test_a_key_gives_its_job_though_the_input_has_grown_or_gone(cluster, db, name, noise, tmp_path) -> None:
    db.ingest(name, noise(20_000), freq_mhz=1400, bw_mhz=1, start="2020-06-01T09:00:00Z")
    (par := tmp_path / "pulsar.par").write_text(PAR)

    def by_python():
        return db.dedisperse(name, par=PAR, site="pks", key=name).id

    def by_command():
        return cluster.run("dedisperse", name, "--par", par, "--site", "pks", "--key", f"{name}.command")["job"]

    first = by_python(), by_command()
    db.ingest(name, noise(20_000, seed=2), append=True, start="2020-06-01T09:00:05Z")
    assert (by_python(), by_command()) == first
    with pytest.raises(chirpdb.Exists, match="something else"):
        db.dedisperse(name, par=PAR, site="pks", key=name, bins=8)
    db.drop(name)
    assert (by_python(), by_command()) == first


@pytest.mark.skipif(not shutil.which("tempo2"), reason="needs tempo2")
def test_a_byte_order_mark_changes_no_predictor(db: chirpdb.Client, scan: chirpdb.Signal, tmp_path: Path) -> None:
    predictors = []
    for encoding in ("utf-8", "utf-8-sig"):
        (path := tmp_path / f"{encoding}.par").write_text(PAR, encoding)
        db.dedisperse(scan, par=path, site="pks", into=f"par.{encoding}")
        predictors.append(db.info(f"par.{encoding}")["made_by"]["request"]["predictor"])
    assert predictors[0] == predictors[1]


@pytest.mark.skipif(not shutil.which("tempo2"), reason="needs tempo2")
def test_the_record_keeps_the_ephemeris_that_tempo2_was_given(cluster, db, scan, name, tmp_path) -> None:
    (par := tmp_path / "pint.par").write_text(PAR + "TZRMJD 59000\nTZRFRQ inf\nTZRSITE ssb\n")
    with pytest.raises(chirpdb.Invalid, match=r"no UNITS.*phase 0"):
        db.dedisperse(scan, par=par, site="pks")
    par.write_text(par.read_text() + "UNITS TDB\n")
    first = db.dedisperse(scan, par=par, site="pks", key=name, into=name)
    again = cluster.run("dedisperse", scan.ref, "--par", par, "--site", "pks", "--key", name, "--into", name)
    assert again["job"] == first.id
    assert db.info(name)["made_by"]["request"]["par"] == par.read_text().replace("ssb", "@")

    predictor = db.info(name)["made_by"]["request"]["predictor"]
    for given in ({}, {"predictor": predictor}):  # SQL always gives one
        for line, named in ("PWF0_1 0.002\n", "PWF0_1"), ("BINARY BT\nA1 9\nPB 0.01\nT0 59000\n", "no UNITS"):
            with pytest.raises(chirpdb.Invalid, match=named):
                db.dedisperse(scan, par=PAR + line, site="pks", **given)


@pytest.mark.skipif(not shutil.which("tempo2"), reason="needs tempo2")
def test_a_predictor_that_misses_is_made_finer_or_refused(db: chirpdb.Client, scan: chirpdb.Signal, name: str) -> None:
    par = PAR + "UNITS TDB\n"
    db.dedisperse(scan, par=par + "BINARY ELL1\nA1 0.05\nPB 0.001\nTASC 59000\n", site="pks", into=name)
    assert "NCOEFF_TIME 16" in db.info(name)["made_by"]["request"]["predictor"]
    with pytest.raises(chirpdb.Invalid, match="misses the ephemeris"):
        db.dedisperse(scan, par=par + "GLEP_1 59001.375\nGLPH_1 0.005\n", site="pks")
