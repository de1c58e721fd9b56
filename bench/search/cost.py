"""Compares the processor time of searches with that of the filterbanks that feed them, on four local nodes.

    python3 bench/search/cost.py DIRECTORY [CASE...]

It needs bin/chirpdb, and 40 GB in DIRECTORY, where it keeps the recordings for the next run. The filterbank is timed
twice: as a user would store it, and averaged so far that next to nothing is summed, sent or stored.
"""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

# Each has its MHz, bandwidth and samples; the DMs, channels, average and width of its search; and the coherent DMs.
CASES = {
    "frb": (1400, 64, 1 << 28, "0:1000:1", 1024, 4, 0.016, "500"),
    "low": (135, 6.25, 1 << 28, "21:21.996:0.004", 256, 2, 0.021, "21.5"),
    "micro": (1400, 64, 1 << 28, "56.4:57.035:0.005", 64, 1, 0.000256, "56.7"),
    "long": (1400, 64, 10 << 28, "0:1000:1", 1024, 4, 0.016, "500"),
    "survey": (1400, 400, 1 << 30, "0:2000:0.13", 4096, 8, 0.016, "167,500,833,1167,1500,1833"),
}
directory = Path(sys.argv[1])


def chirpdb(line):
    command = ["bin/chirpdb", *line.split(), "--json", "--cluster", directory / "cluster"]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout or "null")


def restart():
    """Return the nodes' directories in /proc. New processes have a new peak of memory."""
    if (directory / "cluster").exists():
        chirpdb("cluster stop")
    chirpdb("cluster start " + os.environ.get("START", ""))
    return [Path(f"/proc/{node['pid']}") for node in chirpdb("cluster status")["nodes"]]


def processor_seconds(nodes):
    ticks = (int(field) for node in nodes for field in (node / "stat").read_text().split()[13:15])
    return sum(ticks) / os.sysconf("SC_CLK_TCK")


def timed(nodes, line):
    before = processor_seconds(nodes)
    job = chirpdb(line + " --method subbands --into result")
    seconds = processor_seconds(nodes) - before
    for result in job["results"]:
        chirpdb("drop " + result["signal"])
    return seconds, job


def compare(name, mhz, band, samples, dms, channels, average, width, coherent):
    if not (done := directory / name).exists():
        restart()
        raw = directory / "raw.dada"
        chirpdb(f"generate -o {raw} --samples {samples} --npol 2 --freq {mhz} --bw {band} --dm 0 --brightness 1e-9")
        chirpdb(f"ingest {name} {raw}")
        raw.unlink()
        done.touch()
    nodes, common = restart(), f"{name} --channels {channels} --average"
    step = "" if "," in coherent else "--coherent-step 1000"
    search = f"search {common} {average} --dm {dms} --max-width {width} {step}"
    filterbank = f"dedisperse --output filterbank --reference channel --edges pad --dm {coherent} {common}"
    timed(nodes, f"{search} --duration {(1 << 28) / band / 1e6}")  # fresh pages cost more than the arithmetic
    seconds, job = timed(nodes, search)
    peak = max(int(re.findall(r"VmHWM:\s*(\d+)", (node / "status").read_text())[0]) >> 10 for node in nodes)
    stored, averaged = (timed(nodes, f"{filterbank} {n}")[0] for n in (average, 256 * average))
    print(
        f"{name}: {seconds:.1f} core-s in {job['seconds']:.1f} s, {seconds / stored:.2f} of stored,",
        f"{seconds / averaged:.2f} of averaged; {4e-6 * samples / seconds:.1f} MB/s a core;",
        f"peak {peak} MiB, {job['nodes']} nodes, wire {job['wire_bytes'] >> 20} MiB",
    )


directory.mkdir(exist_ok=True)
try:
    for case in sys.argv[2:] or CASES:
        compare(case, *CASES[case])
finally:
    chirpdb("cluster stop")
