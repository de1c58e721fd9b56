"""Show that check.py can fail: falsify a sound record in one way at a time, and require each to be caught.

Usage: doctor.py RECORD
"""

import sys

from check import good, load, violations


def forgeries(ops):
    """Yield a promise, the calls that can be falsified to break it, and what to change in one."""
    audited = [op for op in ops if op["client"] == "auditor"]
    stored = {op["ref"] for op in good(ops, "ingest")}
    for door in "python", "sql":
        reads = [op for op in good(ops, "read") if op["door"] == door and op["ref"] in stored]
        yield "faithful", reads, lambda op: {"digest": op["digest"] ^ 1}
    yield "faithful", good(ops, "load"), lambda op: {"dumped": "0"}
    yield "saved", good(audited, "read"), lambda op: {"error": "NotFound"}
    yield "saved", good(ops, "ingest"), lambda op: {"samples": op["samples"] - 1}
    yield "steady", [op for op in good(ops, "check") if op["ref"] in stored], lambda op: {"rows": op["rows"] + 1}
    yield "right", good(ops, "compare"), lambda op: {"rel_l2": 2.1e-6}
    yield "latest", good(ops, "info"), lambda op: {"saw": {key: version + 9 for key, version in op["saw"].items()}}
    yield "latest", good(audited, "ingest"), lambda op: {"ref": op["ref"].split("@")[0] + "@1"}
    # A reply that was true is given again at the end, when it is stale.
    end, last = ops[-1]["end"], {key: value for op in ops for key, value in op.get("sets", {}).items()}
    stale = [op for op in good(ops, "info", "probe") if any(last.get(key) != op["saw"][key] for key in op["saw"])]
    yield "latest", good(stale, "info"), lambda op: {"call": end + 1, "end": end + 2}
    yield "private", good(stale, "probe"), lambda op: {"call": end + 1, "end": end + 2}
    yield "once", good(ops, "job"), lambda op: {"job": "another"}
    yield "once", good(ops, "count"), lambda op: {"got": op["got"] + 1}
    yield "finishes", good(ops, "job"), lambda op: {"state": "failed"}
    yield "finishes", good(ops, "audited"), lambda op: {"kind": "nothing"}
    yield "clear", good(ops, "move"), lambda op: {"error": "Internal"}
    denied = [op for op in ops if op["kind"] == "probe" and op.get("error") == "Denied"]
    yield "clear", denied, lambda op: {"error": "Internal"}
    yield "clear", denied, lambda op: {"error": "NotFound", "saw": {}}
    yield "repaired", good(ops, "check"), lambda op: {"rows_with_one_copy": 1}
    steps = good(ops, "progress")
    later = [op for before, op in zip(steps, steps[1:], strict=False) if before["job"] == op["job"]]
    yield "checkpoint", later, lambda op: {"tasks_saved": 0}


def main(path):
    ops, missed = load(path), 0
    if violations(ops):
        return "the record must be a sound one"
    for promise, calls, change in forgeries(ops):
        target = calls[len(calls) // 2]
        caught = {found[0] for found in violations([op | change(op) if op is target else op for op in ops])}
        print(f"{target['door']} {target['kind']} with {change(target)}: broke {sorted(caught)}")
        missed += promise not in caught
    return f"{missed} were not caught" if missed else 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]) if len(sys.argv) == 2 else __doc__)
