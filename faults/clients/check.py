"""Check a record that record.py made against docs/promises.md. It talks to no cluster.

Usage: check.py RECORD

A record has a line of JSON for each call: its `client`, its `door` (python or sql), its `kind`, the times `call` and
`end`, and any `error`. A change is repeated until its outcome is known, and counts from its first attempt.
"""

import json
import sys
import zlib
from collections import Counter, defaultdict

import numpy as np

CHANNELS, POLS = 2, 2
TOLERANCE = 2e-6
# The longest that a client which can change nodes may go without success, in seconds.
PATIENCE = 120
# The errors that say to try again.
PASSING = ("Unavailable", "Overloaded")


def noise(seed, samples):
    """Return 8-bit samples as (time, channel, pol, part)."""
    return np.random.default_rng(seed).integers(-128, 128, (samples, CHANNELS, POLS, 2), np.int8)


def as_complex(samples):
    return samples.astype(np.float32).view(np.complex64)[..., 0]


def digest(samples):
    return zlib.crc32(np.ascontiguousarray(samples + 0, np.complex64))  # adding 0 makes -0 into 0


def good(ops, *kinds):
    return [op for op in ops if "error" not in op and op["kind"] in kinds]


def latest(ops):
    """Require each register to be linearizable. It has one writer, whose changes are its `sets`, and starts as None."""
    writes = defaultdict(lambda: [{"call": -np.inf, "end": -np.inf, "value": None}])
    reads = defaultdict(list)
    for op in ops:
        for key, value in op.get("sets", {}).items():
            writes[key].append(op | {"value": value})
        for key, value in op.get("saw", {}).items():
            reads[key].append(op | {"value": value})
    for key, replies in reads.items():
        states = writes[key]
        over, under_way, floor = 0, [], 0  # no reply may show a state before one that was made or seen earlier
        for reply in sorted(replies, key=lambda op: op["call"]):
            while over + 1 < len(states) and states[over + 1]["end"] < reply["call"]:
                over += 1
            floor = max([floor, over] + [i for end, i in under_way if end < reply["call"]])
            under_way = [(end, i) for end, i in under_way if end >= reply["call"]]
            begun = (i for i in range(floor, len(states)) if states[i]["call"] < reply["end"])
            state = next((i for i in begun if states[i]["value"] == reply["value"]), None)
            if state is None:
                promise = "private" if key.startswith("outsider") else "latest"
                yield promise, f"{key} was not {reply['value']} then", [states[floor], reply]
            else:
                under_way.append((reply["end"], state))


def numbers(ops):
    highest = {}
    for op in good(ops, "ingest", "load", "job"):
        if "ref" in op:
            name, version = op["ref"].split("@")
            if int(version) <= highest.get(name, 0):
                yield "latest", "a version's number was used again", [op]
            highest[name] = int(version)


def contents(ops):
    """Work out again what each read of a recording should have given. Any other must agree with its like."""
    reads, first = defaultdict(list), {}
    for op in good(ops, "read"):
        reads[op["ref"]].append(op)
        if first.setdefault((op["ref"], op["start"], op["count"]), op)["digest"] != op["digest"]:
            yield "steady", "two reads differ", [first[op["ref"], op["start"], op["count"]], op]
    stored = {op["ref"]: op for op in good(ops, "ingest", "load")}
    for ref, made in stored.items():
        sent = as_complex(np.concatenate([noise(*part) for part in made["parts"]]))
        for op in reads[ref]:
            if op["digest"] != digest(sent[op["start"] : op["start"] + op["count"]]):
                yield "faithful", "a read differs from what was sent", [made, op]
    for op in good(ops, "ingest", "load", "info", "check", "move"):
        made = stored.get(op.get("ref"))
        if made and (op is made or made["end"] < op["call"]):
            if op.get("open") or op.get("samples", made["samples"]) != sum(count for _, count in made["parts"]):
                yield "saved", "an ingest that had ended was not whole", [made, op]
        if "ref" in op and not op.get("open"):
            for field in op.keys() & {"samples", "rows", "checksum"}:
                if first.setdefault((op["ref"], field), op)[field] != op[field]:
                    yield "steady", f"two replies differ on {field}", [first[op["ref"], field], op]
        if op["kind"] == "load" and op["checksum"] != op["dumped"]:
            yield "faithful", "a load differs from the version that was dumped", [op]
        if op.get("rows_with_one_copy"):
            yield "repaired", "rows still have one copy", [op]


def jobs(ops):
    first, saved = {}, {}
    for op in good(ops, "submit", "job"):
        if first.setdefault(op["key"], op)["job"] != op["job"]:
            yield "once", "one key made two jobs", [first[op["key"]], op]
    for op in good(ops, "job"):
        if op["state"] != "done" and not (op["state"] == "cancelled" and op["cancelled"]):
            yield "finishes", "a job did not make its result", [op]
    for op in good(ops, "compare"):
        if not op["rel_l2"] <= TOLERANCE:
            yield "right", "a result is far from the reference", [op]
    for op in good(ops, "progress"):
        if op["tasks_saved"] < saved.get(op["job"], op)["tasks_saved"]:
            yield "checkpoint", "a job lost work that it had saved", [saved[op["job"]], op]
        saved[op["job"]] = op
    for op in good(ops, "count"):
        if op["got"] != op["expected"]:
            yield "once", f"the number of {op['of']} is wrong", [op]


def is_answer(op, made):
    """Report whether an error is a reply that `latest` judges, or says that a signal is missing before it was made."""
    if op["kind"] != "probe":
        return op["error"] == "NotFound" and bool(op.get("saw"))
    if op["error"] == "NotFound":
        return op["call"] < made.get(op["ref"].split("@")[0], -np.inf)
    return op["error"] == "Denied" and bool(op.get("saw"))


def errors(ops):
    made = {op["ref"].split("@")[0]: op["end"] for op in reversed(good(ops, "ingest", "load", "job")) if "ref" in op}
    for op in ops:
        if op.get("error") not in (None, *PASSING) and not is_answer(op, made):
            yield "saved" if op["client"] == "auditor" else "clear", f"a sound request failed with {op['error']}", [op]
    if not good(ops, "audited"):
        yield "finishes", "the record was cut short", []
    for client, wait in longest_waits(ops).items():
        if wait > PATIENCE:
            yield "finishes", f"{client} had no success for {wait:.0f} s", []


def restores(ops):
    """A version that was saved before the backup, and not moved since, must keep its name."""
    for backup in good(ops, "backup"):
        if not good(ops, "bring back"):
            yield "saved", "lost+found was empty: was the catalog restored with loss?", [backup]
        since = {op["ref"] for op in good(ops, "move") if op["end"] > backup["call"]}
        before = {op.get("ref") for op in good(ops, "ingest", "load", "job") if op["end"] < backup["call"]}
        for op in good(ops, "bring back"):
            if op["ref"] in before and op["ref"] not in since:
                yield "saved", "a restore forgot a version from before its backup", [backup, op]


def longest_waits(ops):
    last, longest = {}, Counter()
    for op in ops:
        if "error" not in op and not op["client"].startswith(("watcher", "outsider", "auditor", "operator")):
            longest[op["client"]] = max(longest[op["client"]], op["end"] - last.get(op["client"], op["call"]))
            last[op["client"]] = op["end"]
    return longest


def violations(ops):
    """Return each broken promise, with a reason and the calls that show it."""
    return [found for rule in (latest, numbers, contents, jobs, errors, restores) for found in rule(ops)]


def load(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]


def main(path):
    ops = load(path)
    counts = Counter((op["door"], op.get("error") or op["kind"]) for op in ops)
    for door in ("python", "sql"):
        print(f"{door}:", ", ".join(f"{n} {kind}" for (d, kind), n in sorted(counts.items()) if d == door))
    ended = good(ops, "job")
    print(f"Of {len(ended)} jobs, {sum(bool(op.get('tasks_redone')) for op in ended)} redid tasks,", end=" ")
    print(f"and {len({op['job'] for op in good(ops, 'progress') if op['tasks_saved']})} showed a checkpoint.")
    print(f"The worst result was off by {max((op['rel_l2'] for op in good(ops, 'compare')), default=0):.2g}.")
    print("The longest waits:", ", ".join(f"{c} {s:.1f} s" for c, s in longest_waits(ops).most_common(3)))
    found = violations(ops)
    for promise, reason, evidence in found[:10]:
        print(f"VIOLATION {promise}: {reason}", *map(json.dumps, evidence), sep="\n    ")
    print(f"{len(found)} violations" if found else "Every promise was kept.")
    return bool(found)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 2 else __doc__)
