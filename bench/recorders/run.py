"""Time joins, or several pulsars, on a local cluster: run.py CHIRPDB EMPTY_DIR joins,pulsars [--port N]."""

import json
import os
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.stdout.reconfigure(line_buffering=True)
PROGRAM, HOME = sys.argv[1], Path(sys.argv[2])
NODES, REPEATS = 6, 3


def run(*args):
    command = [PROGRAM, "--cluster", HOME / "cluster", "--json", *(word for a in args for word in str(a).split())]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout or "null")


def record(name, options):
    run("generate -o", HOME / f"{name}.dada", "--dm 10 --npol 2", options)
    run("ingest", name, HOME / f"{name}.dada")
    os.remove(HOME / f"{name}.dada")


def processor_seconds(pids):
    stats = (Path(f"/proc/{pid}/stat").read_text().split() for pid in pids)
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def compare(title, jobs):
    """Run some jobs in turn, and print the least, median and most of each."""
    pids = [node["pid"] for node in run("cluster status")["nodes"]]
    runs = {name: [] for name in jobs}
    for _ in range(REPEATS):
        for name, job in jobs.items():
            before = processor_seconds(pids)
            done = run(job, "--keep 1s")
            runs[name].append((done["seconds"], processor_seconds(pids) - before, done["wire_bytes"] / 2**20))
    for name, all in runs.items():
        (least, *_, most), middle = sorted(s for s, _, _ in all), [statistics.median(x) for x in zip(*all, strict=True)]
        print(f"{title} {name}: {least:.2f} {middle[0]:.2f} {most:.2f} s, {middle[1]:.1f} cpu, {middle[2]:.0f} MiB")


def joins():
    def band(i):
        record(f"band{i}", f"--samples {2**23} --bw 16 --freq {1000 + 16 * i} --seed {i}")

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(band, range(26)))
    record("whole", f"--samples {2**23} --bw 416 --freq 1200 --nchan 26")
    run("join join", *(f"band{i}" for i in range(26)))
    run("amend band9 --start 2023-02-25T00:00:00.001Z")
    run("join ragged", *(f"band{i}" for i in range(26) if i != 5))
    for title, job in {
        "voltage": "dedisperse {} --dm 10 --bits 8",
        "fold": "dedisperse {} --dm 10 --output profile --period 0.005",
        "fine": "dedisperse {} --dm 10 --output profile --period 0.005 --channels 416",
        "search": "search {} --dm 0:50:0.5",
    }.items():
        compare(title, {name: job.format(name) for name in ("whole", "join", "ragged")})


def pulsars():
    record("wide", f"--samples {2**28} --bw 400")
    record("channelled", f"--samples {2**21} --bw 400 --nchan 128")
    periods = [f"--period {0.0057 if i == 0 else 0.0017 + 0.00037 * i:.5f}" for i in range(16)]
    for name, channels in ("wide", 512), ("wide", 64), ("channelled", 128):
        for products in 1, 4:
            job = f"dedisperse {name} --dm 24 --output profile --channels {channels} --products {products} "
            compare(f"{name} {channels}x{products}", {n: job + " ".join(periods[:n]) for n in (1, 16)})


run("cluster start --nodes", NODES, "--segments-per-node 2 --memory 2GiB", *sys.argv[4:])
try:
    for part in sys.argv[3].split(","):
        {"joins": joins, "pulsars": pulsars}[part]()
finally:
    run("cluster stop")
