#!/usr/bin/env python3
"""Runs hundreds of one-core nodes on this machine, and says what each kind of node spends on each of some steps.

    sudo bench/many/many_nodes.py bin/chirpdb --nodes 200 --share 0.1 --late 10 start restart load:60 leader cut:20 heal

Each node has a network namespace, and its files are on a private tmpfs. It needs root, ip, nsenter, unshare and the
cpu cgroup, about 35 MB for each node, and a core for each 50. The steps are:

    start         start every node together, and create the catalog
    restart       kill every node, and start them together
    idle[:S]      watch for S seconds
    kill:N        kill N nodes that have no seat or duty
    leader        kill the catalog's leader
    pause:S       pause it for S seconds
    return        start the nodes that were killed
    cut:N, heal   cut N nodes off, and join them again
    load:S        keep checked jobs and ingests going for S seconds, beside the steps that follow
    sh:COMMAND    run a command, with CHIRPDB and CHIRPDB_CLUSTER set

It exits with 1 if a step outlasts --patience, a sound node is counted as down, or the load has a failure.
"""

import argparse
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import machines
from cluster import Cluster
from machines import FIRST_RELAYED, SEATS

DUTIES = {6: "admitter", 7: "steward", 8: "janitor"}
RATES = ["node ms", "member ms", "packets", "kB"]
LEVELS = ["open", "node MB", "member MB"]


class Failure(Exception):
    """The cluster has missed what a step asks of it."""


class Trial:
    """Takes a cluster through steps. Each is a method whose name begins with do_, and which may take one value."""

    def __init__(self, cluster: Cluster, args: argparse.Namespace) -> None:
        self.cluster, self.args = cluster, args
        self.leader: int | None = None
        self.cut: list[int] = []
        # The nodes that have been cut off or paused, and so may be counted as down.
        self.excused: set[int] = set()
        self.wronged: set[int] = set()
        self.loads: list[Future[str]] = []
        self.began, self.most_connections = time.monotonic(), 0

    def watch(self, done: Callable[[], bool], limit: float) -> bool:
        """Follows the cluster until done, or for some seconds at most. It reports whether it was done."""
        c, began = self.cluster, time.monotonic()
        for_summary = began + 10
        while True:
            c.read_logs(c.running)
            connections = [machines.traffic(p.pid)["open"] for n, p in c.running.items() if n < SEATS]
            self.most_connections = max([self.most_connections, *connections])
            if (now := time.monotonic()) > for_summary:
                for_summary = now + 10
                used = shutil.disk_usage(c.home).used >> 20
                used += sum(machines.megabytes(pid) for n in c.running for pid in c.processes(n))
                print(f"   {now - began:3.0f} s: {len(c.serving)} serve, {used} MB; seats' connections {connections}")
                if used > self.args.most_gb * 1024 or machines.threads_run_short():
                    raise Failure("this machine is short of memory or of threads")
            if done() or now - began > limit:
                return done()
            time.sleep(0.5)

    def await_all(self) -> None:
        if not self.watch(lambda: len(self.cluster.serving) == len(self.cluster.running), self.args.patience):
            raise Failure(f"only {len(self.cluster.serving)} nodes serve")

    def plain_nodes(self, count: int) -> list[int]:
        """Picks some nodes, evenly spread, that have no seat or duty."""
        fit = [n for n in sorted(self.cluster.running, reverse=True) if n > max(DUTIES)]
        return fit[:: max(1, len(fit) // count)][:count]

    def the_leader(self) -> int:
        if self.leader is None:
            raise Failure("the catalog has no leader")
        return self.leader

    def launch_all(self) -> None:
        c = self.cluster
        c.kill(list(c.running))
        if self.args.late:
            c.launch(range(SEATS, c.size))
            self.watch(lambda: False, self.args.late)
        c.launch([n for n in range(c.size) if n not in c.running])
        self.began = time.monotonic()

    def do_start(self) -> None:
        self.launch_all()
        with subprocess.Popen(self.cluster.words("catalog", "create"), stdout=subprocess.DEVNULL) as create:
            try:
                self.await_all()
                served = time.monotonic()
                if create.wait(self.args.patience):
                    raise Failure("catalog create failed")
                self.began += time.monotonic() - served  # the step's time is that until all serve
            finally:
                create.kill()

    def do_restart(self) -> None:
        self.launch_all()
        self.await_all()

    def do_idle(self, seconds: str = "") -> None:
        self.watch(lambda: False, float(seconds or self.args.window))

    def do_kill(self, count: str) -> None:
        self.cluster.kill(self.plain_nodes(int(count)))
        self.do_idle()

    def do_leader(self) -> None:
        self.cluster.kill([self.the_leader()])
        self.do_idle()

    def do_pause(self, seconds: str) -> None:
        self.excused.add(self.the_leader())
        for how, length in (signal.SIGSTOP, seconds), (signal.SIGCONT, ""):
            for pid in self.cluster.processes(self.the_leader()):
                machines.kill(pid, how)
            self.do_idle(length)

    def do_return(self) -> None:
        self.cluster.launch([n for n in range(self.cluster.size) if n not in self.cluster.running])
        self.await_all()

    def do_cut(self, count: str) -> None:
        self.cut = self.plain_nodes(int(count))
        self.excused |= set(self.cut)
        self.cluster.evicted -= set(self.cut)
        machines.set_cut(self.cut, True)
        self.do_idle()

    def do_heal(self) -> None:
        """Waits until the nodes are back. The cut must have outlasted their claims."""
        machines.set_cut(self.cut, False)
        if not self.watch(lambda: self.cluster.evicted >= set(self.cut), self.args.patience):
            raise Failure(f"nodes {sorted(set(self.cut) - self.cluster.evicted)} have not said that they are back")

    def do_load(self, seconds: str) -> None:
        def bench(*words: str) -> str:
            log = self.cluster.home / f"{words[0]}.log"
            with open(log, "w") as errors:
                done = subprocess.run(self.cluster.words("bench", *words), stdout=subprocess.PIPE, stderr=errors)
            if done.returncode or re.search(rb" [1-9]\d* failed", done.stdout):
                raise Failure(f"bench {words[0]} had a failure: {log.read_text()[-2000:]}")
            return done.stdout.decode()

        def jobs() -> str:
            sizes = ["--log2", str(self.args.log2), "--users", str(self.args.users), "--signals", "3"]
            return bench("stream", *sizes, "--warmup", "1s", "--for", f"{seconds}s")

        def begun() -> bool:
            return stream.done() or "the stream begins" in machines.read(self.cluster.home / "stream.log")

        def ingests() -> str:
            count, end = 0, time.monotonic() + float(seconds)
            while time.monotonic() < end:
                bench("ingest", "--samples", str(2**self.args.log2))
                count += 1
            return f"{count} ingests"

        pool = ThreadPoolExecutor()
        stream = pool.submit(jobs)
        self.watch(begun, self.args.patience)
        self.loads += [stream, pool.submit(ingests)]
        self.do_idle("3")

    def do_sh(self, command: str) -> None:
        env = {**os.environ, "CHIRPDB": self.cluster.chirpdb, "CHIRPDB_CLUSTER": str(self.cluster.home / "cluster")}
        with subprocess.Popen(command, shell=True, env=env) as shell:
            try:
                if not self.watch(lambda: shell.poll() is not None, self.args.patience) or shell.returncode:
                    raise Failure("the command failed, or took too long")
            finally:
                shell.kill()

    def step(self, text: str) -> None:
        c, (name, *value) = self.cluster, text.split(":", 1)
        print(f"== {text}, with {c.size} nodes")
        before = {p.pid: c.measure(n) for n, p in c.running.items()}
        c.logged.clear()
        self.began, self.most_connections = time.monotonic(), 0
        try:
            getattr(self, f"do_{name}")(*value)
        finally:
            self.report(time.monotonic() - self.began, before)
        if sound := c.evicted - self.excused - self.wronged:
            print(f"   sound nodes were counted as down: {sorted(sound)}")
            self.wronged |= sound

    def finish(self) -> None:
        if not self.watch(lambda: all(load.done() for load in self.loads), self.args.patience):
            raise Failure("the load has not ended")
        for load in self.loads:
            print("== the load:", load.result())
        if self.wronged:
            raise Failure(f"{len(self.wronged)} sound nodes were counted as down")

    def kind(self, node: int) -> str:
        if node < SEATS:
            return "leader" if node == self.leader else "follower"
        return DUTIES.get(node, "relay" if node < FIRST_RELAYED < self.cluster.size else "plain")

    def report(self, took: float, before: dict[int, Counter[str]]) -> None:
        """Prints the mean for each kind of node. A node that has just started has all its machine's traffic."""
        c = self.cluster
        after = {n: c.measure(n) for n in c.running}
        self.leader = c.leader() if c.serving else None
        print(f"   took {took:.1f} s; {len(c.serving)} serve; most connections on a seat {self.most_connections}")
        rows: defaultdict[str, list[list[float]]] = defaultdict(list)
        for n, now in sorted(after.items()):
            change = now - before.get(c.running[n].pid, Counter())
            rows[self.kind(n)].append([*(change[k] / took for k in RATES), change["opened"], *(now[k] for k in LEVELS)])
        print(f"   {'each':10}" + "".join(f"{name:>12}" for name in [*(f"{k}/s" for k in RATES), "opened", *LEVELS]))
        for kind, nodes in rows.items():
            print(f"   {kind:10}" + "".join(f"{sum(column) / len(nodes):12.1f}" for column in zip(*nodes, strict=True)))
        print("   logged:", dict(c.logged.most_common(7)))


def parse_args() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("chirpdb", type=os.path.abspath)
    add("steps", nargs="+")
    add("--nodes", type=int, default=100)
    add("--share", type=float, default=1, help="of a core, for each of the catalog's machines")
    add("--late", type=int, default=0, help="seconds by which the seats start late, as with a large catalog to read")
    add("--window", type=int, default=15, help="seconds for which a fault is watched")
    add("--patience", type=int, default=120, help="seconds that a step may take")
    add("--log2", type=int, default=22, help="the load's signals have 2^LOG2 samples")
    add("--users", type=int, default=4, help="the load's jobs at once")
    add("--memory", default="64MiB", help="each node's budget")
    add("--most-gb", type=float, default=24, help="stop if the nodes take more memory")
    add("--listen-any", action="store_true", help="listen on every interface")
    add("--logs", type=Path, help="a directory in which to keep the nodes' logs")
    args = parser.parse_intermixed_args()
    if unknown := [step for step in args.steps if not hasattr(Trial, f"do_{step.split(':')[0]}")]:
        parser.error(f"there is no step {unknown[0]}: see --help")
    return args


def main() -> None:
    args = parse_args()
    if "IN_HUB" not in os.environ:
        words = ["unshare", "--net", "--mount", sys.executable, "-B", "-u", *sys.argv]
        os.execvpe(words[0], words, {**os.environ, "IN_HUB": "1"})
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    machines.wire(args.nodes)
    home, groups = Path(tempfile.mkdtemp(prefix="chirpdb-many-")), machines.Groups(args.share)
    try:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1T", "none", home], check=True)
        options = ["--memory", args.memory, *(["--listen", ":7400"] if args.listen_any else [])]
        trial = Trial(Cluster(args.chirpdb, args.nodes, home, groups, options), args)
        for step in args.steps:
            trial.step(step)
        trial.finish()
    except Failure as failure:
        sys.exit(f"FAILED: {failure}")
    finally:
        groups.remove()
        if args.logs:
            args.logs.mkdir(parents=True, exist_ok=True)
            for log in home.glob("*.log"):
                shutil.copy(log, args.logs)
        subprocess.run(["umount", "--lazy", home], check=False)
        home.rmdir()


if __name__ == "__main__":
    main()
