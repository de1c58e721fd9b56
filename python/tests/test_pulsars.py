"""Several pulsars in one job, and sub-integrations of whole turns."""

import shutil
import subprocess

import numpy as np
import pytest

import chirpdb

START, RATE = "2023-02-25T00:00:00Z", 100_000  # MJD 60000


def polyco(name, hertz, bend=0.0, minute=0, turns=1000):
    """The phase is turns + 0.25 + hertz t + bend t^2, with t in seconds from that minute."""
    return (
        f"{name} 25-Feb-23 0.00 {60000 + minute / 1440:.11f} 0.0 0.000 -6.000\n"
        f"{turns}.250000 {hertz} 7 60 3 1400.000\n0.0 0.0 {3600 * bend}\n"
    )


def par(letter, hertz, dm):
    return f"PSRJ J0024-7204{letter}\nRAJ 00:24:00\nDECJ -72:04:30\nF0 {hertz}\nPEPOCH 60000\nDM {dm}\nUNITS TCB\n"


@pytest.fixture(scope="module")
def scan(db, noise):
    header = {"SOURCE": "J0024-7204C", "TELESCOPE": "PKS"}
    return db.ingest("cluster", noise(4 * RATE, 1, 2), freq_mhz=1400, bw_mhz=0.1, start=START, header=header)


def test_each_pulsar_gets_what_its_own_job_gives(db, cluster, scan, tmp_path):
    files = [tmp_path / "c,1.dat", tmp_path / "d.dat"]
    files[0].write_text(polyco("0024-7204C", 173.7))
    files[1].write_text(polyco("0024-7204D", 18.66))
    options = {"output": "profile", "channels": 4, "turns": 8}
    job = db.dedisperse(scan, [3, 4], polyco=files, into="{pulsar}.py", **options)
    assert [made.name for made in job.results] == [f"0024-7204{p}.py.dm{dm}" for dm in (3, 4) for p in "CD"]
    flags = [word for key, value in options.items() for word in (f"--{key}", value)]
    cluster.run("dedisperse", "cluster", "--dm", 4, "--polyco", files[0], "--polyco", files[1], "--into", "cli", *flags)
    both = f"polyco = '{files[0].read_text()}{files[1].read_text()}', pulsar = ('0024-7204C', '0024-7204D')"
    cluster.run("sql", f"DEDISPERSE cluster WITH (dm = 4, output = profile, channels = 4, turns = 8, {both}) INTO sql")
    for file, pulsar in zip(files, ("0024-7204C", "0024-7204D"), strict=True):
        own = db.dedisperse(scan, 4, polyco=file, pulsar=pulsar, **options).result
        for name in f"{pulsar}.py.dm4", f"cli.{pulsar}", f"sql.{pulsar}":
            np.testing.assert_allclose(db[name][:], own[:], rtol=1e-4, atol=1e-5)
            np.testing.assert_array_equal(db[name].weights[:], own.weights[:])
        cluster.run("verify", name)
        assert db.remake(name).result.start == own.start
    with pytest.raises(chirpdb.Invalid, match="pulsar 2 of those given: the period"):
        db.dedisperse(scan, 4, period=[0.1, 1e-9], **options)


@pytest.mark.parametrize("turns", [1, 3])
def test_turns_follow_a_changing_period(db, cluster, scan, turns):
    """By the middle, the phase is two turns from that of the mean period."""
    hertz, bend, bins = 201.2345, 0.5, 16
    options = {"polyco": polyco("0024-7204C", hertz, bend), "output": "profile", "bins": bins, "edges": "wrap"}
    profile = db.dedisperse(scan, 0, turns=turns, **options).result
    time = np.arange(len(scan)) / RATE
    phase = 0.25 + hertz * time + bend * time**2
    sample = (phase // turns * bins + phase % 1 * bins // 1).astype(int)
    power = np.bincount(sample, (abs(scan[:]) ** 2).sum((1, 2)), len(profile))
    # The job takes the phase as linear for 10 ms, which so steep a bend lets move a few samples to the next bin.
    assert np.isclose((profile[:] * profile.weights[:]).ravel(), power, rtol=1e-5).mean() > 0.95
    assert len(profile) == (sample.max() // bins + 1) * bins
    rows = cluster.run("sql", f"SELECT pulse, recording_time FROM subints('{profile.ref}')")
    pulses, begins = np.array([(row["pulse"], row["recording_time"]) for row in rows]).T
    np.testing.assert_array_equal(pulses, 1000 + turns * np.arange(len(rows)))
    np.testing.assert_allclose(1000.25 + hertz * begins + bend * begins**2, pulses, rtol=0, atol=1e-4)


@pytest.mark.skipif(not shutil.which("tempo2") or not shutil.which("vap"), reason="needs tempo2 and PSRCHIVE")
def test_each_ephemeris_gives_its_own_dm(db, cluster, scan, tmp_path):
    pars = [par("C", 173.7, 24.6), par("D", 18.66, 24.7), par("E", 28.28, 24.6)]
    job = db.dedisperse(scan, par=pars, turns=1, bins=32, into="{pulsar}", key="three")
    assert db.dedisperse(scan, par=pars, turns=1, bins=32, into="{pulsar}", key="three").id == job.id
    for letter, text in zip("CDE", pars, strict=True):
        (tmp_path / letter).write_text(text)
    flags = [word for letter in "CDE" for word in ("--par", tmp_path / letter)]
    cluster.run("dedisperse", "cluster", *flags, "--turns", 1, "--bins", 32)
    own = db.dedisperse(scan, par=pars[1], pulsar="J0024-7204D", turns=1, bins=32).result
    for name in "J0024-7204D", "cluster.J0024-7204D.dm24.7.profile.admin":
        np.testing.assert_allclose(db[name][:], own[:], rtol=1e-4, atol=1e-5)
    cluster.run("export", name, "-o", tmp_path / "d.ar")
    said = subprocess.run(["vap", "-nc", "name,dm,nsub", tmp_path / "d.ar"], capture_output=True, text=True, check=True)
    _, pulsar, dm, subints = said.stdout.split()
    assert ("0024-7204D" in pulsar, float(dm), int(subints)) == (True, 24.7, len(own) // 32)
