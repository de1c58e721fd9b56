"""Time some kinds of job on a local cluster: run.py CHIRPDB EMPTY_DIR joins,pulsars,live,rm [--port N]."""

import json
import os
import statistics
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.stdout.reconfigure(line_buffering=True)
PROGRAM, HOME = sys.argv[1], Path(sys.argv[2])
NODES, REPEATS = 6, 3


def run(*args):
    command = [PROGRAM, "--cluster", HOME / "cluster", "--json", *(word for a in args for word in str(a).split())]
    return json.loads(subprocess.run(command, capture_output=True, check=True).stdout or "null")


def endless(path):
    """Return a file without its length."""
    return path.read_bytes().replace(b"FILE_SIZE", b"UNUSED_KY", 1)


def record(name, options, piped=False):
    run("generate -o", HOME / f"{name}.dada", "--dm 10 --npol 2", options)
    if piped:  # as a recorder sends it, in batches of 8 MiB however short it is
        command = [PROGRAM, "--cluster", HOME / "cluster", "ingest", name, "-"]
        subprocess.run(command, input=endless(HOME / f"{name}.dada"), capture_output=True, check=True)
    else:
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
        record(f"band{i}", f"--samples {2**23} --bw 16 --freq {1000 + 16 * i} --seed {i} --brightness 1e-9", piped=True)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(band, range(26)))
    record("whole", f"--samples {2**23} --bw 416 --freq 1200 --nchan 26 --brightness 1e-9", piped=True)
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


def live():
    """Feed a pipe 256 MB/s for 6 s, with and without folds of it, and say how far the recorder fell behind."""
    run("generate -o", HOME / "live.dada", f"--dm 10 --npol 2 --samples {2**20}")
    file = endless(HOME / "live.dada")
    header, block = file[: -(2**22)], file[-(2**22) :]

    def feed(name):
        command, behind = [PROGRAM, "--cluster", HOME / "cluster", "ingest", name, "-"], []
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as pipe:
            pipe.stdin.write(header + block)
            began = time.monotonic()
            for due in (i * len(block) / 256e6 for i in range(366)):
                time.sleep(max(0, began + due - time.monotonic()))
                behind.append(time.monotonic() - began - due)
                pipe.stdin.write(block)
        return max(behind)

    for turn in range(2 * REPEATS):
        with ThreadPoolExecutor(1) as pool:
            feeding, folds = pool.submit(feed, "live"), 0
            time.sleep(1)
            while turn % 2 and not feeding.done():
                run("dedisperse live --so-far --dm 10 --output profile --period 0.005 --channels 64")
                folds += 1
        print(f"with {folds} folds the recorder was at most {1000 * feeding.result():.0f} ms behind")
        run("drop live --purge")


def rm():
    record("burst", f"--samples {2**27} --bw 64")
    job = "dedisperse burst --dm 24 --output filterbank --channels 16 --average 64 --products 4 "
    compare("rm", {rm: job + f"--rm {rm}" for rm in (0, 20000)})


run("cluster start --nodes", NODES, "--segments-per-node 2 --memory 2GiB", *sys.argv[4:])
try:
    for part in sys.argv[3].split(","):
        {"joins": joins, "pulsars": pulsars, "live": live, "rm": rm}[part]()
finally:
    run("cluster stop")
