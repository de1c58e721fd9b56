"""Pretends that this machine is many: a network namespace for each, and cgroups that ration the processors."""

import contextlib
import os
import signal
import subprocess
import time
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

SEATS = 6
# The nodes from SEATS up to this one are the relays.
FIRST_RELAYED = 38
HUB = "10.9.0.1"


def address(node: int) -> str:
    return f"10.9.{1 + node // 250}.{1 + node % 250}"


def inside(node: int) -> list[str]:
    """Returns the words that run a command on a node's machine."""
    return ["nsenter", f"--net=/run/netns/n{node}"]


def read(path: Path | str) -> str:
    """Returns a file's text, or nothing if its process has gone."""
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def kill(pid: int, how: signal.Signals = signal.SIGKILL) -> None:
    with contextlib.suppress(ProcessLookupError):
        os.kill(pid, how)


def ip(lines: Iterable[str], on: int | None = None) -> None:
    words = [*([] if on is None else inside(on)), "ip", "-batch", "-"]
    subprocess.run(words, input="\n".join(lines), text=True, check=True)


def wire(nodes: int) -> None:
    """Makes the namespaces, and routes them all through this one, which must be private."""
    os.makedirs("/run/netns", exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "none", "/run/netns"], check=True)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
    # Neighbours are fixed, since the kernel's table of them is small, and shared by all namespaces.
    outer, inner = "02:00:00:00:00:01", "02:00:00:00:00:02"
    lines = ["link set lo up", f"address add {HUB}/32 dev lo"]
    for n in range(nodes):
        lines += [
            f"netns add n{n}",
            f"link add n{n} address {outer} mtu 9000 type veth peer name eth0 address {inner} mtu 9000 netns n{n}",
            f"link set n{n} up",
            f"route add {address(n)}/32 dev n{n}",
            f"neigh add {address(n)} lladdr {inner} dev n{n} nud permanent",
        ]
    ip(lines)
    for n in range(nodes):
        lines = [
            "link set lo up",
            "link set eth0 addrgenmode none",
            f"address add {address(n)}/32 dev eth0",
            "link set eth0 up",
            f"neigh add {HUB} lladdr {outer} dev eth0 nud permanent",
            f"route add default via {HUB} dev eth0 onlink",
        ]
        ip(lines, on=n)


def set_cut(nodes: Iterable[int], cut: bool) -> None:
    """Has all packets to and from some machines vanish, or pass again."""
    verb = "add" if cut else "delete"
    ip(f"rule {verb} {way} {address(n)}/32 blackhole" for n in nodes for way in ("from", "to"))


class Groups:
    """A cgroup for each seat, one for the relays, and one for the rest, whom a crowded machine thus slows first."""

    def __init__(self, share: float) -> None:
        """Holds each seat's node and member together to a share of a core."""
        old = os.path.exists("/sys/fs/cgroup/cpu/cpu.shares")
        self.root = Path("/sys/fs/cgroup", "cpu" if old else "", f"chirpdb-many-{os.getpid()}")
        self.root.mkdir()
        if not old:
            (self.root / "cgroup.subtree_control").write_text("+cpu")
        period = 50_000
        for n in range(SEATS + 2):
            group = self.root / str(n)
            group.mkdir()
            (group / ("cpu.shares" if old else "cpu.weight")).write_text("10000")
            if n < SEATS and old:
                (group / "cpu.cfs_period_us").write_text(str(period))
                (group / "cpu.cfs_quota_us").write_text(str(int(period * share)))
            elif n < SEATS:
                (group / "cpu.max").write_text(f"{int(period * share)} {period}")

    def procs(self, node: int) -> Path:
        """Returns the file that lists the processes in a node's group."""
        return self.root / str(node if node < SEATS else SEATS + (node >= FIRST_RELAYED)) / "cgroup.procs"

    def remove(self) -> None:
        """Ends every process in the groups."""
        while left := [path for path in self.root.iterdir() if path.is_dir()]:
            for group in left:
                for pid in read(group / "cgroup.procs").split():
                    kill(int(pid))
                with contextlib.suppress(OSError):  # a process takes a moment to leave
                    group.rmdir()
            time.sleep(0.1)
        self.root.rmdir()


def processor_ms(pid: int) -> int:
    try:
        return time.clock_gettime_ns((~pid << 3) | 2) // 10**6  # the clock that clock_getcpuclockid gives
    except OSError:
        return 0


def megabytes(pid: int) -> int:
    lines = read(f"/proc/{pid}/status").splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith(("RssAnon", "VmPTE"))) // 1024


def traffic(pid: int) -> Counter[str]:
    """Returns the counts of the network namespace that a process is in."""
    counts: Counter[str] = Counter()
    for line in read(f"/proc/{pid}/net/dev").splitlines():
        if "eth0" in line:
            fields = [int(word) for word in line.split(":")[1].split()]
            counts["kB"], counts["packets"] = (fields[0] + fields[8]) // 1000, fields[1] + fields[9]
    if rows := [line.split() for line in read(f"/proc/{pid}/net/snmp").splitlines() if line.startswith("Tcp:")]:
        tcp = dict(zip(*rows, strict=True))
        counts["opened"], counts["open"] = int(tcp["ActiveOpens"]) + int(tcp["PassiveOpens"]), int(tcp["CurrEstab"])
    return counts


def threads_run_short() -> bool:
    """Reports whether this machine has used most of its process numbers."""
    return int(read("/proc/loadavg").split()[3].split("/")[1]) > 0.7 * int(read("/proc/sys/kernel/pid_max"))
