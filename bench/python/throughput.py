"""Times ingest and slices from Python on the cluster in $CHIRPDB_CLUSTER.

Usage: throughput.py [LOG2_SAMPLES]
"""

import statistics
import sys
import time

import numpy as np

import chirpdb


def measure(label, call, size=None, after=lambda: None):
    seconds = []
    for _ in range(3):
        began = time.perf_counter()
        result = call()
        seconds.append(time.perf_counter() - began)
        nbytes = size or result.nbytes
        after()
    median = statistics.median(seconds)
    print(f"{label:36}{nbytes / median / 1e9:6.2f} GB/s {median * 1e3:8.1f} ms", flush=True)


def main():
    samples = 1 << int(sys.argv[1] if len(sys.argv) > 1 else 26)
    db, name = chirpdb.connect(), "python-throughput"
    rng = np.random.default_rng(1)
    floats = rng.random(2 * samples, np.float32).view("c8")
    arrays = {
        "complex64, 64 x 2": floats.reshape(-1, 64, 2),
        "int8 pairs, 1 x 2": rng.integers(-128, 128, (samples, 1, 2, 2), np.int8),
        "complex64, 1 x 1": floats,
    }
    for label, array in arrays.items():
        measure(f"ingest {label}", lambda a=array: db.ingest(name, a), array.nbytes, lambda: db.drop(name))
        signals = {label: db.ingest(name, array)}
        if array is floats:
            signals["striped"] = db.fft(name, into=name, method="transpose").result
        for what, signal in signals.items():
            for index, key in {
                "all": ...,
                "1000": np.s_[5000:6000],
                "::2": np.s_[::2],
                "::1000": np.s_[::1000],
            }.items():
                measure(f"slice {what} [{index}]", lambda s=signal, k=key: s[k])
        db.drop(name)


if __name__ == "__main__":
    main()
