"""Starts, kills and measures the nodes of a cluster on the machines of machines.py."""

import json
import os
import subprocess
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import machines
from machines import SEATS


class Cluster:
    def __init__(self, chirpdb: str, size: int, home: Path, groups: machines.Groups, node_options: list[str]) -> None:
        self.chirpdb, self.size, self.home, self.groups, self.node_options = chirpdb, size, home, groups, node_options
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.serving: set[int] = set()
        # The nodes that have said that they were counted as down, and how often each message has been logged.
        self.evicted: set[int] = set()
        self.logged: Counter[str] = Counter()
        self._log_offsets: Counter[int] = Counter()
        hosts = ",".join(map(machines.address, range(size)))
        subprocess.run(
            self.words("cluster", "init", "--segments-per-node", "1", "--hosts", hosts),
            check=True,
            stdout=subprocess.DEVNULL,
        )

    def words(self, *command: str) -> list[str]:
        return [self.chirpdb, "--cluster", str(self.home / "cluster"), *command]

    def launch(self, nodes: Iterable[int]) -> None:
        """Starts some nodes at one moment: each waits for the end of a pipe."""
        gate, opener = os.pipe()
        for n in nodes:
            script = f'echo $$ >{self.groups.procs(n)}; read _; exec "$@"'
            node = [self.chirpdb, "node", "--dir", f"{self.home}/cluster/nodes/{n}", "--cores", "1", *self.node_options]
            with open(self.home / f"{n}.log", "a") as log:
                self.running[n] = subprocess.Popen(
                    ["sh", "-c", script, "sh", *machines.inside(n), *node],
                    stdin=gate,
                    stderr=log,
                    env={**os.environ, "GOMAXPROCS": "2"},
                )
        time.sleep(0.5)  # for the last to reach the gate
        os.close(gate)
        os.close(opener)

    def processes(self, node: int) -> list[int]:
        """Returns a node's process, and its member's if it has one."""
        if node >= SEATS:
            return [self.running[node].pid]
        return [int(pid) for pid in machines.read(self.groups.procs(node)).split()]

    def kill(self, nodes: list[int]) -> None:
        for pid in [pid for n in nodes for pid in self.processes(n)]:
            machines.kill(pid)
        for n in nodes:
            self.running.pop(n).wait()
        self.read_logs(nodes)
        self.serving -= set(nodes)

    def read_logs(self, nodes: Iterable[int]) -> None:
        for n in nodes:
            with open(self.home / f"{n}.log", "rb") as log:
                log.seek(self._log_offsets[n])
                text = log.read()
            text = text[: text.rfind(b"\n") + 1]
            self._log_offsets[n] += len(text)
            for line in text.decode(errors="replace").splitlines():
                message = json.loads(line).get("msg", "") if line.startswith("{") else line
                self.logged["".join(c for c in message if not c.isdigit())[:60]] += 1
                if message == "serving":
                    self.serving.add(n)
                elif "was counted as down" in message:
                    self.evicted.add(n)

    def measure(self, node: int) -> Counter[str]:
        pid = self.running[node].pid
        counts = machines.traffic(pid)
        for process in self.processes(node):
            whose = "node" if process == pid else "member"
            counts[f"{whose} ms"] += machines.processor_ms(process)
            counts[f"{whose} MB"] += machines.megabytes(process)
        return counts

    def leader(self) -> int | None:
        """Returns the node that leads the catalog, if one is known to."""
        status = subprocess.run(self.words("catalog", "status", "--json"), capture_output=True, text=True)
        leader: int | None = json.loads(status.stdout).get("leader") if status.returncode == 0 else None
        return leader
