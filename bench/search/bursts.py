"""Injects bursts into raw voltages, searches them on the cluster in $CHIRPDB_CLUSTER, and scores the tables.

    PYTHONPATH=python/src python bench/search/bursts.py [SEED [RECORDINGS [BURSTS IN EACH]]]

Each recording is 11 s of two polarisations of 16 MHz, in 8 bits. With no bursts it is a trial of pure noise.
The bursts are dispersed here, by no code that the search uses. A third are narrow in band, and a quarter cross a
block's edge. A burst's ideal S/N is that of a filter matched to its unsampled profile, and flat over the band.
"""

import sys
from typing import NamedTuple

import numpy as np

import chirpdb

CENTRE, BAND, RATE, POLS = 882.0, 16.0, 16e6, 2
DISPERSION = 1 / 2.41e-4
SEARCH = {"dm": "0:330:0.33", "channels": 256, "average": 4, "max_width": 0.016}
SAMPLE = 64e-6  # of that search
APART = 8192 * SAMPLE
SECONDS = 21 * APART
NOISE = 12  # the deviation of each part of a voltage
WINDOW = 1 << 21  # samples that hold a burst and its sweep


class Burst(NamedTuple):
    time: float  # of its middle, at the centre of the band
    dm: float
    fwhm: float
    snr: float
    narrow: bool
    on_edge: bool


def delay(dm, mhz):
    return DISPERSION * dm * (mhz**-2 - CENTRE**-2)


def draw(rng, number):
    fwhm, snr = np.exp(rng.uniform(np.log([SAMPLE, 7]), np.log([128 * SAMPLE, 50])))
    dm, on_edge = rng.uniform(20, 320), number % 4 == 0
    at_top = (number + 1) * APART + rng.uniform(-0.5, 0.5) * (fwhm if on_edge else APART / 2)
    return Burst(at_top - delay(dm, CENTRE + BAND / 2), dm, fwhm, snr, number % 3 == 0, on_edge)


def add(voltages, burst, rng):
    """Add noise under a Gaussian envelope, with a spectrum, as a cold plasma delays it."""
    first = round(burst.time * RATE) - WINDOW // 2
    seconds = (first + np.arange(WINDOW)) / RATE - burst.time
    power = np.exp(-4 * np.log(2) * (seconds / burst.fwhm) ** 2)
    power *= burst.snr / np.sqrt(POLS * (power**2).sum())
    place = np.fft.fftfreq(WINDOW)
    if burst.narrow:
        spectrum = np.exp(-0.5 * ((place - rng.uniform(-0.4, 0.4)) / rng.uniform(0.05, 0.2)) ** 2)
    else:
        spectrum = np.exp(rng.uniform(-2, 2) * place)
    offset = BAND * place
    turns = 1e6 * DISPERSION * burst.dm * offset**2 / (CENTRE**2 * (CENTRE + offset))
    response = np.sqrt(spectrum / spectrum.mean()) * np.exp(2j * np.pi * turns)
    for pol in range(POLS):
        emitted = NOISE * np.sqrt(power) * rng.standard_normal(2 * WINDOW).view(complex)
        received = np.fft.ifft(np.fft.fft(emitted) * response).view(float).reshape(-1, 2)
        received += NOISE * rng.standard_normal(received.shape)
        voltages[first : first + WINDOW, 0, pol] = np.rint(received).clip(-127, 127)


def record(rng, bursts):
    voltages = np.empty((round(SECONDS * RATE), 1, POLS, 2), np.int8)
    for part in np.array_split(voltages, 256):
        part[:] = np.rint(NOISE * rng.standard_normal(part.shape, np.float32))
    for burst in bursts:
        add(voltages, burst, rng)
    return voltages


def belongs(table, burst):
    """Say which pulses have tracks that cross a burst's, or nearly."""
    top, bottom = (table.time - burst.time + delay(table.dm - burst.dm, CENTRE + side * BAND / 2) for side in (1, -1))
    room = 2 * burst.fwhm + 64 * SAMPLE
    return (np.maximum(top, bottom) > -room) & (np.minimum(top, bottom) < room)


def report(bursts, snrs, rows):
    ideal, fwhm, narrow, on_edge = (
        np.array([getattr(b, k) for b in bursts]) for k in ("snr", "fwhm", "narrow", "on_edge")
    )
    bright = ideal >= 10
    for label, chosen in {
        "under S/N 10": ~bright,
        "from S/N 10": bright,
        "  on an edge": bright & on_edge,
        "  narrow in band": bright & narrow,
        "  under 2 samples": bright & (fwhm < 2 * SAMPLE),
        "  over 64": bright & (fwhm > 64 * SAMPLE),
    }.items():
        ratios = (snrs / ideal)[chosen & (rows > 0)]
        spread = np.percentile(ratios, [5, 50, 95]).round(3) if len(ratios) else ""
        print(f"{label:18} {(rows[chosen] == 1).sum()} of {chosen.sum()} found once; S/N over ideal: {spread}")
    for i in np.flatnonzero(bright & (rows != 1)):
        print(rows[i], "rows for", bursts[i])


def main(seed=1, recordings=10, each=20):
    bursts, snrs, rows, stray = [], [], [], 0
    with chirpdb.connect() as db:
        for i in range(recordings):
            rng, name = np.random.default_rng([seed, i]), f"bursts.{seed}.{i}"
            some = [draw(rng, number) for number in range(each)]
            db.ingest(name, record(rng, some), freq_mhz=CENTRE, bw_mhz=BAND, progress=False)
            table = db.search(name, into=name + ".pulses", progress=False, **SEARCH).result.pulses()
            db.drop(name + ".pulses")
            db.drop(name, purge=True)
            found = [table.snr[belongs(table, burst)] for burst in some]
            bursts += some
            snrs += [max(own, default=0) for own in found]
            rows += map(len, found)
            stray += len(table) - sum(map(len, found))
    print(f"{stray} false pulses in {recordings * SECONDS:.0f} s")
    if bursts:
        report(bursts, np.array(snrs), np.array(rows))


main(*map(int, sys.argv[1:]))
