#!/usr/bin/env python3
"""Time ChirpDB and DSPSR in turn, on the same recordings and the cores that this script may use.

    taskset -c 0-7 bench/dspsr/run.py [ROW ...]

A ROW is a pattern, such as 'fold-*' or fold-71-512. It needs cc, and dspsr and digifil on PATH.
ChirpDB's time is the whole command's. DSPSR's leaves out its start-up, and has FFTW's wisdom and the best -x.
"""

import argparse
import json
import math
import os
import random
import re
import statistics
import struct
import subprocess
import tempfile
import time
from contextlib import ExitStack
from fnmatch import fnmatch
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
CORES = len(os.sched_getaffinity(0))
PERIOD, BINS = 0.0894, 1024
# A filterbank averages this many samples of the whole band: 41 microseconds at 400 MHz.
RESOLUTION = 1 << 14
POLYCO = """\
1939+2134  25-Feb-23        0.00   60000.00000000000            71.000000  0.000 -6.000
            0.000000  641.928222127829    7   60    3  1400.000
  1.00000000000000000e-09  3.00000000000000000e-01  1.00000000000000000e-06
"""


class Recording(NamedTuple):
    freq: float = 1400
    bw: float = 400
    nchan: int = 1
    npol: int = 2
    two_bit: bool = False


class Row(NamedTuple):
    dm: float
    channels: int
    x: int = 0  # DSPSR's best -x, or 0 to search for it
    recording: Recording = Recording()
    output: str = "profile"
    polyco: bool = False


BEST_X = {(10, 512): 256, (71, 512): 512, (500, 512): 4096, (10, 64): 4096, (71, 64): 65536, (500, 64): 262144}
ROWS = {
    **{f"fold-{dm}-{channels}": Row(dm, channels, x) for (dm, channels), x in BEST_X.items()},
    **{f"filterbank-{dm}-{n}": Row(dm, n, x, output="filterbank") for (dm, n), x in BEST_X.items()},
    "shape-16-channels": Row(71, 16),
    "shape-4096-channels": Row(71, 4096),
    "shape-64-recorded": Row(71, 512, recording=Recording(nchan=64)),
    "shape-one-polarisation": Row(71, 512, 512, Recording(npol=1)),
    "shape-octave": Row(10, 512, recording=Recording(freq=600)),
    "shape-polyco": Row(71, 512, 512, polyco=True),
    "shape-two-bit-real": Row(71, 512, recording=Recording(npol=1, two_bit=True)),
}


def run(*command, **options):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, **options)
    if done.returncode:
        raise SystemExit(f"{command[0]} failed: {done.stderr}")
    return done.stdout


def write_vdif(path, recording, samples):
    """Write real 2-bit noise in one thread, and return the header file by which DSPSR reads it."""
    size, rng = 8000, random.Random(1)
    odds = [math.prod((1, 2, 2, 1)[byte >> shift & 3] for shift in (0, 2, 4, 6)) for byte in range(256)]
    noise = bytes(rng.choices(range(256), odds, k=1 << 22))
    per_second = int(2e6 * recording.bw) // (4 * size)
    with path.open("wb") as file:
        # DSPSR aborts unless the file is whole runs of 512 samples, which an even number of frames is.
        for frame in range(2 * samples // (8 * size) * 2):
            second, number = divmod(frame, per_second)
            at = rng.randrange(len(noise) - size)
            file.write(struct.pack("<4I16x", second, 46 << 24 | number, (size + 32) // 8, 1 << 26) + noise[at:][:size])
    header = path.with_suffix(".hdr")
    band = f"FREQ {recording.freq}\nBW {recording.bw}\nNPOL 1\n"
    header.write_text(f"INSTRUMENT VDIF\nDATAFILE {path}\nTELESCOPE PKS\nSOURCE noise\n{band}")
    return header


class Dspsr:
    def __init__(self, work, kept):
        self.work, self.found = work, kept / f"x-{CORES}.json"
        run("cc", "-shared", "-fPIC", HERE / "wisdom.c", "-o", work / "wisdom.so", "-ldl")
        self.environment = os.environ | {"LD_PRELOAD": str(work / "wisdom.so"), "WISDOM": str(kept / "wisdom")}

    def run(self, row, file, x):
        """Return the seconds after start-up, and all that it said."""
        # Without -Z simd, FFTW takes its arrays to be unaligned, and uses no AVX.
        command = ["-Z", "simd", "-D", row.dm, "-F", f"{row.channels}:D", "-overlap", *(["-x", x] if x else []), file]
        if row.output == "profile":
            phase = ["-P", "polyco"] if row.polyco else ["-c", PERIOD]
            options = ["-r", "-t", CORES, "-k", "PKS", "-b", BINS, "-d", row.recording.npol**2, "-U", "min", *phase]
            command = ["dspsr", *options, "-a", "PSRFITS", "-O", "o", *command]
        else:
            # Its blocks must hold a transform, and are quickest when they hold no more.
            options = ["-threads", CORES, "-t", RESOLUTION // row.channels, "-B", x * row.channels * 16 / 2**20]
            command = ["digifil", *options, "-d", 1, "-b", -32, "-I", 0, "-o", "o.fil", *command]
        for old in self.work.glob("o.*"):
            old.unlink()
        said, began = "", time.perf_counter()
        with subprocess.Popen(
            list(map(str, command)), cwd=self.work, env=self.environment, stderr=subprocess.PIPE, text=True
        ) as peer:
            for line in peer.stderr:
                said += line
                if re.search("prepared in|blocksize=", line):
                    began = time.perf_counter()
        return math.inf if peer.returncode else time.perf_counter() - began, said

    def best_x(self, name, row, file):
        found = json.loads(self.found.read_text()) if self.found.exists() else {}
        if not row.x and name not in found:
            said = self.run(row, file, 0)[1]
            if not (least := re.search(r"minimum=(\d+)", said)):
                raise SystemExit(f"dspsr failed: {said}")
            tried = [2 ** math.ceil(math.log2(int(least[1]))) << k for k in range(6)]
            tried = [x for x in tried if x * row.channels <= 1 << 25] or tried[:1]
            found[name] = min(tried, key=lambda x: min(self.run(row, file, x)[0] for _ in range(2)))
            self.found.write_text(json.dumps(found))
        return row.x or found[name]

    def time(self, row, file, x):
        """Return the seconds taken, and the seconds of signal in the result."""
        seconds, said = self.run(row, file, x)
        if seconds == math.inf:
            raise SystemExit(f"DSPSR failed: {said}")
        if row.output == "profile":
            return seconds, float(re.search(r"unloading ([\d.]+) seconds", said)[1])
        spectra = (self.work / "o.fil").stat().st_size // (4 * row.channels)
        return seconds, spectra * RESOLUTION / (row.recording.bw * 1e6)


class Chirpdb:
    def __init__(self, binary, directory):
        self.binary, self.directory = binary.resolve(), directory

    def __call__(self, *args, binary=None):
        return json.loads(run(binary or self.binary, "--json", "--cluster", self.directory, *args) or "null")

    def time(self, row, checker):
        """Return the seconds taken, and the seconds of signal in the result. A checker, if given, checks it."""
        options = ["--dm", row.dm, "--output", row.output, "--channels", row.channels]
        if row.output == "profile":
            phase = ["--polyco", self.directory.parent / "polyco"] if row.polyco else ["--period", PERIOD]
            options += ["--bins", BINS, "--products", row.recording.npol**2, *phase]
        else:  # digifil too leaves the delays between channels
            options += ["--average", RESOLUTION // row.channels, "--reference", "channel"]
        began = time.perf_counter()
        result = self("dedisperse", "in", *options)["signal"]
        seconds, info = time.perf_counter() - began, self("info", result)
        if checker:
            self("bench", "check", result, binary=checker)
        self("drop", result)
        return seconds, info.get("folded_seconds") or info["samples"] / info["sample_rate_hz"]


def store(recording, samples, work, ours):
    """Make a recording, ingest it into each cluster, and return the file for DSPSR."""
    band = ["--freq", recording.freq, "--bw", recording.bw]
    if recording.two_bit:
        file = write_vdif(work / "in.vdif", recording, samples)
        source = [work / "in.vdif", *band, "--sample-rate", 2e6 * recording.bw]
    else:
        source = [file := work / "in.dada"]
        shape = ["--samples", samples // recording.nchan, "--nchan", recording.nchan, "--npol", recording.npol]
        ours[0]("generate", "-o", file, *band, *shape, "--dm", 10, "--period", PERIOD)
    for db in ours:
        db("ingest", "in", *source)
    return file


def listed(runs):
    return " ".join(f"{seconds:.3f}" for seconds, _ in sorted(runs)) + f" ({runs[0][1]:.2f})"


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="*", default=["*"], help=" ".join(ROWS))
    parser.add_argument("--chirpdb", type=Path, nargs="+", default=[HERE / "../../bin/chirpdb"], help="builds to time")
    parser.add_argument("--log2", type=int, default=28, help="samples in each polarisation (28)")
    parser.add_argument("--repeats", type=int, default=3, help="timed runs, after an untimed one (3)")
    parser.add_argument("--under", default="/dev/shm", help="where the files and clusters go (/dev/shm)")
    parser.add_argument("--keep", type=Path, default=HERE / "../../.tools/dspsr", help="where wisdom and -x are kept")
    parser.add_argument("--no-check", action="store_true", help="skip the float64 check of each row")
    args = parser.parse_args()
    rows = {name: row for name, row in ROWS.items() if any(fnmatch(name, pattern) for pattern in args.rows)}
    if not rows:
        parser.error("no row matches")
    args.keep.mkdir(parents=True, exist_ok=True)

    with ExitStack() as cleanup:
        work = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="dspsr-", dir=args.under)))
        (work / "polyco").write_text(POLYCO)
        peer, ours = Dspsr(work, args.keep.resolve()), [Chirpdb(b, work / str(i)) for i, b in enumerate(args.chirpdb)]
        for db in ours:
            db("cluster", "start")
            cleanup.callback(db, "cluster", "stop")
        print("Seconds (seconds of signal kept). A lead is of medians, scaled down if ChirpDB keeps less.")
        leads = {}
        for recording in dict.fromkeys(row.recording for row in rows.values()):
            file = store(recording, 1 << args.log2, work, ours)
            for name, row in rows.items():
                if row.recording != recording:
                    continue
                x, runs = peer.best_x(name, row, file), []
                for repeat in range(1 + args.repeats):
                    checker = None if repeat or args.no_check else ours[0].binary
                    runs.append([peer.time(row, file, x), *(db.time(row, checker) for db in ours)])
                (theirs, given), *sides = [statistics.median_low(side) for side in zip(*runs[1:], strict=True)]
                leads[name] = [theirs / seconds * min(1, kept / given) for seconds, kept in sides]
                peer_runs, *our_runs = [listed(side) for side in zip(*runs[1:], strict=True)]
                cells = (f"{each} lead {lead:5.2f}" for each, lead in zip(our_runs, leads[name], strict=True))
                print(f"{name:24} -x {x:<7} DSPSR {peer_runs}  ChirpDB", " | ".join(cells), flush=True)
            for db in ours:
                db("drop", "in")
            file.unlink()
        means = (f"{statistics.geometric_mean(side):.2f}" for side in zip(*leads.values(), strict=True))
        print("geometric mean of the leads:", " | ".join(means))


if __name__ == "__main__":
    main()
