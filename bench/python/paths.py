"""Times the paths round a job, on a fresh local cluster of this checkout's build.

    PYTHONPATH=python/src taskset -c 0-7 python bench/python/paths.py [PATTERN ...]

Each row has every timed run, in nanoseconds a sample: the wall time, times the cores.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from fnmatch import fnmatch
from pathlib import Path

import numpy as np

import chirpdb


class Paths:
    """Each method named for a path runs it, and returns a function that checks and removes what it made."""

    def __init__(self, binary, work):
        self.binary, self.work = binary, work

    def command(self, *args):
        line = [self.binary, "--json", "--cluster", self.work / "cluster", *args]
        return json.loads(subprocess.check_output(list(map(str, line))) or "null")

    def prepare(self, samples):
        self.command("generate", "-o", self.work / "in.dada", "--samples", samples // 2, "--npol", 2, "--bw", 400)
        self.command("ingest", "in", self.work / "in.dada")
        self.command("dedisperse", "in", "--dm", 30, "--edges", "wrap", "--into", "voltages")
        self.db = chirpdb.connect(self.work / "cluster")
        self.array = np.ascontiguousarray(self.db["voltages"][...])

    def export(self, extension):
        file = self.work / f"out.{extension}"
        self.command("export", "voltages", "-o", file)

        def check():
            offset = file.stat().st_size - self.array.nbytes
            assert np.array_equal(np.memmap(file, "c8", "r", offset), self.array.reshape(-1))
            file.unlink()

        return check

    def ingest(self, shape):
        array = self.array.reshape(shape)
        signal = self.db.ingest("array", array)

        def check():
            assert np.array_equal(signal[::1009], array[::1009])
            self.command("drop", "--purge", "array")

        return check

    def fold(self, *options):
        self.command(
            "dedisperse", "in", "--dm", 30, "--output", "profile", "--period", 0.0894, "--into", "fold", *options
        )

        def check():
            self.command("bench", "check", "fold")
            self.command("drop", "--purge", "fold")

        return check


ROWS = {
    "export-npy": lambda paths: paths.export("npy"),
    "export-dada": lambda paths: paths.export("dada"),
    "ingest-one-stream": lambda paths: paths.ingest((-1, 1, 1)),
    "ingest-two-streams": lambda paths: paths.ingest((-1, 1, 2)),
    "fold-one-channel": lambda paths: paths.fold(),
    "fold-four-products": lambda paths: paths.fold("--products", 4),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("rows", nargs="*", default=["*"], help=" ".join(ROWS))
    parser.add_argument("--chirpdb", type=Path, default="bin/chirpdb", help="the build to time")
    parser.add_argument("--log2", type=int, default=27, help="samples in both polarisations together (27)")
    parser.add_argument("--repeats", type=int, default=3, help="timed runs, after an untimed one (3)")
    parser.add_argument("--under", default="/dev/shm", help="where the files and the cluster go (/dev/shm)")
    parser.add_argument("--port", type=int, default=0, help="the cluster's first port (any)")
    args = parser.parse_args()
    scale = 1e9 * len(os.sched_getaffinity(0)) / 2**args.log2
    with tempfile.TemporaryDirectory(prefix="paths-", dir=args.under) as work:
        paths = Paths(args.chirpdb.resolve(), Path(work))
        paths.command("cluster", "start", "--port", args.port)
        try:
            paths.prepare(1 << args.log2)
            for name in (name for name in ROWS if any(fnmatch(name, pattern) for pattern in args.rows)):
                times = []
                for _ in range(1 + args.repeats):
                    began = time.perf_counter()
                    check = ROWS[name](paths)
                    times.append(scale * (time.perf_counter() - began))
                    check()
                print(f"{name:20}", *(f"{ns:5.1f}" for ns in times[1:]), flush=True)
        finally:
            paths.command("cluster", "stop")


if __name__ == "__main__":
    main()
