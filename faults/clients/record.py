"""Work on a cluster through Python and SQL while somebody else causes faults, and record all that is sent and got.

`work` adds users and keeps them busy. Once the faults are over, `audit` reads back all that they kept, from lost+found
if a restore has put it there, and then purges it. check.py judges the record. `repaired` only waits
until it is safe to lose a disk. chirpdb must be on the PATH.
"""

import argparse
import contextlib
import functools
import io
import itertools
import secrets
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psycopg
from caller import Caller, command, described
from check import CHANNELS, as_complex, digest, good, load, noise

import chirpdb

FREQ_MHZ, BW_MHZ = 1400, 32
GONE = chirpdb.NotFound, psycopg.errors.UndefinedObject


@functools.lru_cache(maxsize=16)
def reference(seed, samples, dm, length):
    """Dedisperse noise in float64, by the formula in docs/numerics.md."""
    width = BW_MHZ / CHANNELS
    f = FREQ_MHZ + (np.arange(CHANNELS) - (CHANNELS - 1) / 2) * width + np.fft.fftfreq(length)[:, None] * width
    chirp = np.exp(-2j * np.pi * 1e6 / 2.41e-4 * dm * (f - FREQ_MHZ) ** 2 / (f * FREQ_MHZ**2))
    spectrum = np.fft.fft(as_complex(noise(seed, samples)).astype(complex), length, axis=0)
    return np.fft.ifft(spectrum * chirp[..., None], axis=0)


class User(Caller):
    """Each public method is one step of a role. A name has one writer, and all that exist are in `stock`."""

    stock: list[str] = []
    width = 1  # of a wide job

    def __init__(self, args, prefix, name, user="member", tied=False):
        self.args, self.prefix, self.count = args, prefix, itertools.count()
        super().__init__(args.record, Path(args.dir, "users", f"{prefix}_{user}"), name, args.seed, tied)

    def _new_name(self):
        self.stock.append(name := f"{self.prefix}_{self.name}_{next(self.count)}")
        return name

    def _ingest(self, name, before, samples, project="none"):
        """Name the project each time, since other threads read private samples."""
        part = self.random.getrandbits(32), samples
        options = {"append": True} if before else {"freq_mhz": FREQ_MHZ, "bw_mhz": BW_MHZ}

        def ingest():
            return self._made(self.db.ingest(name, noise(*part), progress=False, project=project, **options).info)

        return self.settle("python", "ingest", ingest, parts=[*before, part], private=project != "none")

    def _made(self, info):
        return described(info) | {"sets": {f"version of {info['name']}": info["version"]}}

    def _change(self, kind, python, sql, *values, **fields):
        """Make a change through either door."""
        door = self.door()
        self.settle(door, kind, lambda: (python() if door == "python" else self.sql(sql, *values)) and None, **fields)

    def _drop(self, name, purge):
        sql, sets = "DROP SIGNAL %s" + " PURGE" * purge, {f"version of {name}": None}
        self._change("drop", lambda: self.db.drop(name, purge=purge), sql, name, done=GONE, sets=sets)

    def recorder(self):
        """Ingest and append; then move, dump and load, drop and undrop."""
        name, draw = self._new_name(), self.random
        terms = {"project": f"{self.prefix}_closed"} if draw.random() < 0.3 else {}
        made = self._ingest(name, [], draw.randrange(1000, self.args.samples), **terms)
        while draw.random() < 0.4:
            made = self._ingest(name, made["parts"], draw.randrange(1000, self.args.samples), **terms)
        ref = made["ref"]
        if draw.random() < 0.5:
            move = f"ALTER SIGNAL %s SET DISTRIBUTED BY ({draw.choice(('block', 'stream', 'scan'))})"
            self.settle("sql", "move", lambda: self.sql(move, name) and None, ref=ref)
        if draw.random() < 0.5:
            self._copy(made, private=bool(terms))
        if draw.random() < 0.3:
            self._drop(name, purge=False)
            sets = {f"version of {name}": int(ref.split("@")[1])}
            self._change(
                "undrop", lambda: self.db.undrop(name), "UNDROP SIGNAL %s", name, done=GONE, sets=sets, ref=ref
            )
        if draw.random() < 0.6:
            self._drop(name, purge=True)

    def _copy(self, made, private):
        name, file = self._new_name(), io.BytesIO()

        def dump():
            file.truncate(file.seek(0))
            self.db.dump(made["ref"], file, progress=False)

        def store():
            if name not in self.db:  # or else an attempt in doubt did it
                self.db.load(io.BytesIO(file.getvalue()), name, progress=False)
            return self._made(self.db.info(name))

        self.settle("python", "dump", dump, ref=made["ref"])
        self.settle("python", "load", store, parts=made["parts"], dumped=made["checksum"], private=private)

    def _submit(self, door, key, source, dm, into, **options):
        if door == "python":
            return {"job": self.db.submit("dedisperse", source, dm=dm, into=into, key=key, **options).id}
        more = "".join(f", {option} = %s" for option in options)
        statement = f"DEDISPERSE %s WITH (detach, dm = %s, key = %s{more}) INTO %s"
        return {"job": self.sql(statement, source, dm, key, *options.values(), into)[0]["job"]}

    def _outcome(self, job_id, into):
        job, saved = self.db.job(job_id), 0
        while not job.ended:
            if job.info.get("tasks_saved", 0) != saved:
                saved = job.info.get("tasks_saved", 0)
                self.once("python", "progress", dict, job=job_id, tasks_saved=saved)
            time.sleep(0.05)
            job.refresh()
        fields = "job", "state", "failure", "tasks", "tasks_redone", "method", "first_sample", "transform_length"
        outcome = {field: job.info.get(field) for field in fields}
        if job.state == "done":
            outcome |= {"ref": f"{into}@{job.info['version']}", "sets": {f"version of {into}": job.info["version"]}}
        return outcome

    def _compare(self, made, dm, outcome):
        ref, first = outcome["ref"], outcome["first_sample"]
        got = np.asarray(self.db[ref])
        want = reference(*made["parts"][0], dm, outcome["transform_length"])[first : first + len(got)]
        self.once("python", "read", dict, ref=ref, start=0, count=len(got), digest=digest(got))
        return {"ref": ref, "rel_l2": float(np.linalg.norm(got - want) / np.linalg.norm(want))}

    def _run(self, made, dm, into, cancel=False, skim=False, **options):
        """Submit a job twice with one key, follow it to its end, and compare its result with the reference.

        With `skim`, most jobs that met no fault are not compared, so that the next fault is likely to meet one.
        """
        key, call = secrets.token_hex(8), time.monotonic()
        for door in self.door(), self.door():
            submit = functools.partial(self._submit, door, key, made["ref"], dm, into, **options)
            job = self.settle(door, "submit", submit, key=key)["job"]
        if cancel:
            self._change("cancel", lambda: self.db.job(job).cancel(), "CANCEL JOB %s", job)
        outcome = self.settle("python", "job", lambda: self._outcome(job, into), call, key=key, cancelled=cancel)
        struck = outcome.get("tasks_redone") or time.monotonic() - call > 4
        if "ref" in outcome and (struck or not skim or self.random.random() < 0.1):
            self.settle("python", "compare", lambda: self._compare(made, dm, outcome))
        return "ref" in outcome

    @functools.cached_property
    def _input(self):
        samples = {"long": self.args.long, "wide": self.args.long, "flood": 1 << 15}.get(self.name, self.args.samples)
        return self._ingest(self._new_name(), [], samples)

    def analyst(self):
        """Put a few results under one name, by any method, and cancel some."""
        into, draw, results = self._new_name(), self.random, 0
        for _ in range(3):
            options = {"method": draw.choice(("auto", "transpose")), "placement": draw.choice(("auto", "spread"))}
            results += self._run(self._input, draw.choice((3.0, 10.0)), into, draw.random() < 0.2, **options)
        self._count("versions", "SELECT count(*) FROM versions WHERE name = %s", into, results)
        if results and draw.random() < 0.8:
            self._drop(into, purge=False)

    def long(self):
        """Run a job that has many checkpoints."""
        into = self._new_name()
        if self._run(
            self._input, 10.0, into, skim=True, method="subbands", placement="spread", width=3, checkpoint=0.02
        ):
            self._drop(into, purge=False)

    def wide(self):
        """Run a job on many nodes."""
        into, method = self._new_name(), self.random.choice(("subbands", "transpose"))
        options = {"method": method, "placement": "spread", "width": self.width}
        if self._run(self._input, 10.0, into, skim=True, **options):
            self._drop(into, purge=False)

    def flood(self):
        """Submit jobs from many threads, to overfill a user's queue. Each that is accepted makes one version."""
        into, made = f"{self.prefix}_flood_{next(self.count)}", self._input
        keys = [secrets.token_hex(8) for _ in range(300)]

        def submit(key):
            call = functools.partial(self._submit, "python", key, made["ref"], 0.5, into)
            return self.settle("python", "submit", call, key=key)

        with ThreadPoolExecutor(32) as threads:
            accepted = list(threads.map(submit, keys))
        for op in accepted:
            wait = functools.partial(self._outcome, op["job"], into)
            outcome = self.settle("python", "flood", lambda wait=wait: wait() | {"sets": {}})
        self.settle("python", "compare", lambda: self._compare(made, 0.5, outcome))
        self._count("versions", "SELECT count(*) FROM versions WHERE name = %s", into, len(keys))
        self._drop(into, purge=False)
        time.sleep(20)

    def _count(self, of, query, value, expected):
        self.settle("sql", "count", lambda: {"got": self.sql(query, value)[0]["count"]}, of=of, expected=expected)

    def keeper(self):
        """Let the outsider read a private recording and its result, by either means, and shut them out again."""
        name, project, outsider = f"{self.prefix}_secret", f"{self.prefix}_ajar", f"{self.prefix}_outsider"
        if next(self.count) == 0:
            self._run(self._ingest(name, [], 1 << 17, project=project), 3.0, f"{name}_result")
        by_project = self.random.random() < 0.5
        for may in True, None:
            if by_project:
                verb = "add" if may else "remove"
                python = functools.partial(self.db.set_project, project, **{verb: outsider})
                sql = f"ALTER PROJECT %s SET ({verb} = %s)", project, outsider
            else:
                python = functools.partial(self.db.set, name, project="none" if may else project)
                sql = "ALTER SIGNAL %s SET (project = %s)", name, "none" if may else project
            self._change("set", python, *sql, sets={"outsider may read the secret": may})
            time.sleep(self.random.random())

    def outsider(self):
        self.visit()
        self.probe(f"{self.prefix}_secret" + self.random.choice(("", "_result")), "outsider may read the secret")

    def probe(self, ref, register):
        def first_samples():
            if not self.db[ref][:10].size:  # an ingest has only just begun, and its description is public
                raise chirpdb.NotFound(f"{ref} has no samples yet")

        door, ask = self.random.choice(
            (
                ("python", first_samples),
                ("python", lambda: self.db.dump(ref, io.BytesIO(), progress=False)),
                ("python", lambda: self.db.explain("fft", ref)),
                ("sql", lambda: self.sql("SELECT * FROM stats(%s)", ref)),
            )
        )
        means = {"Denied": {"saw": {register: None}}, "NotFound": {"saw": {}}}
        self.once(door, "probe", lambda: ask() and None, means=means, ref=ref, saw={register: True})

    def watcher(self):
        """Describe and read through one node whatever others are working on."""
        self.visit()
        for name in self.stock[-6:] + self.random.sample(self.stock, min(2, len(self.stock))):
            door, gone = self.door(), {"NotFound": {"saw": {f"version of {name}": None}}}
            info = self.once(door, "info", functools.partial(self.info, door, name), means=gone)
            if info.get("samples"):
                count = min(info["samples"], 1 << 16 if door == "python" else 64)
                start = self.random.choice((0, self.random.randint(0, info["samples"] - count)))
                read = functools.partial(self.read, door, info["ref"], start, count)
                self.once(door, "read", read, means=gone, ref=info["ref"])
            elif info.get("error") == "Unavailable":
                return


def work(args):
    prefix = "c" + secrets.token_hex(3)
    for user in "member", "flooder", "outsider":
        command("user", "add", f"{prefix}_{user}", "--dir", args.dir)
    command("user", "add", f"{prefix}_admin", "--admin", "--dir", args.dir)
    operator = User(args, prefix, "operator", "admin")
    for project in "closed", "ajar":
        operator.db.add_project(f"{prefix}_{project}", [f"{prefix}_member"])
    User.width = len(operator.db.status()["nodes"]) * 3 // 4
    operator.once("python", "begin", dict, prefix=prefix, utc=time.time())
    steps = [User(args, prefix, "long").long, User(args, prefix, "keeper", "admin").keeper]
    steps += [User(args, prefix, "flood", "flooder").flood, User(args, prefix, "wide").wide]
    for i in range(args.users):
        steps += [User(args, prefix, f"recorder{i}").recorder, User(args, prefix, f"analyst{i}").analyst]
        steps += [User(args, prefix, f"watcher{i}", tied=True).watcher]
        steps += [User(args, prefix, f"outsider{i}", "outsider", tied=True).outsider]
    end = time.monotonic() + args.seconds

    def repeat(step):
        while time.monotonic() < end:
            step()
            time.sleep(0.1)

    with ThreadPoolExecutor(len(steps)) as threads:
        clients = [threads.submit(repeat, step) for step in steps]
        if args.backup:
            time.sleep(args.seconds / 2)
            backup = "catalog", "backup", args.backup, "--cluster", args.dir
            operator.once("python", "backup", lambda: command(*backup) and None)
    for client in clients:
        client.result()


def audit(args):
    ops = load(args.record)
    prefix = good(ops, "begin")[0]["prefix"]
    auditor, outsider = User(args, prefix, "auditor", "admin"), User(args, prefix, "outsider", "outsider")
    db, last = auditor.db, {key: value for op in ops for key, value in op.get("sets", {}).items()}
    kept = [
        op for op in good(ops, "ingest", "load", "job") if last.get("version of " + op.get("ref", "").split("@")[0])
    ]
    found = {}

    def purge(name):
        auditor.settle("python", "purge", lambda: db.drop(name, purge=True), done=GONE)

    def search():
        reply = db.found()
        found.update({described(each["signal"])["ref"]: each["id"] for each in reply["versions"]})
        if reply.get("unsearched_nodes"):
            raise chirpdb.Unavailable(f"nodes {reply['unsearched_nodes']} have not been searched")

    if good(ops, "backup"):
        # What was dropped after the backup is listed again, without its files. Nodes sort theirs once it has gone.
        for name in [signal.name for signal in db.list(prefix) if not last.get(f"version of {signal.name}")]:
            purge(name)
        auditor.settle("python", "search", search)
    rows = auditor.sql("SELECT name, version FROM events WHERE action IN ('ingest', 'append')")
    events = Counter(f"{row['name']}@{row['version']}" for row in rows)
    repaired_by = time.monotonic() + 90

    def check(ref):
        while (reply := db.check(ref))["rows_with_one_copy"] and time.monotonic() < repaired_by:
            time.sleep(1)
        return {field: reply[field] for field in ("rows", "checksum", "rows_with_one_copy")}

    def read_back(op):
        ref = now = op["ref"]
        if ref in found:
            now = ref.replace("@", "_found_")
            auditor.settle("python", "bring back", lambda: db.bring_back(found[ref], into=now) and None, ref=ref)
        elif op["kind"] == "ingest":
            auditor.settle("sql", "count", dict, of="events", got=events[ref], expected=1, ref=ref)
        auditor.settle("python", "read", lambda: auditor.read("python", now, 0, db[now].shape[0]), ref=ref)
        auditor.settle("python", "check", lambda: check(now), ref=ref)
        if op.get("private") and "secret" not in ref:
            outsider.probe(now, "outsider may read a private recording")

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(read_back, kept))
        list(threads.map(purge, {signal.name for trash in (False, True) for signal in db.list(prefix, trash=trash)}))
    for op in good(kept, "ingest")[-5:]:  # whose numbers a restore may have forgotten
        name = op["ref"].split("@")[0]
        auditor._ingest(name, [], 1000)
        auditor._drop(name, purge=True)
    auditor.once("python", "audited", dict)


def repaired(args):
    """Wait until every node is up and every row has two copies, so that another disk may be lost."""
    db = chirpdb.connect(args.dir)
    while True:
        with contextlib.suppress(chirpdb.Unavailable):
            status = db.status()
            up = all(node["up"] or node["state"] == "removed" for node in status["nodes"])
            if up and not any(map(status.get, ("at_risk", "auditing", "failed_segments"))):
                return
        time.sleep(0.5)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phase", choices=("work", "audit", "repaired"))
    parser.add_argument("--dir", required=True, help="the cluster's directory, with its authority")
    parser.add_argument("--record", default="clients.jsonl", help="a new file for `work`, which `audit` adds to")
    parser.add_argument("--seconds", type=float, default=60, help="how long the clients work")
    parser.add_argument("--seed", type=int, default=1, help="decides what each client does")
    parser.add_argument("--users", type=int, default=2, help="how many recorders, analysts, watchers and outsiders")
    parser.add_argument("--samples", type=int, default=1 << 18, help="the most in each stream of one ingest")
    parser.add_argument("--long", type=int, default=1 << 22, help="the samples in each stream of a long job")
    parser.add_argument("--backup", help="a file for a backup of the catalog, taken halfway through")
    arguments = parser.parse_args()
    {"work": work, "audit": audit, "repaired": repaired}[arguments.phase](arguments)
