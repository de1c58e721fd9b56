# What is current

## The problem

[The first design](staying-current.md) let any version count, and patched the two cases that its author had thought of. The export guessed again, in its own way.
Testers found seven results that were called current or replaced, and were not (bugs 369, 372 and 376 to 378).

## The slot

A result's slot is its name, its input's name, and for a cut-out its `--from`, or a `--band` that is clear of the other's. Only a slot's newest version counts. `api/slot.go` has that rule for the nodes and the export.

| In the slot? | Verdict |
|---|---|
| The input's name | Yes. `--into '{source}.prof'` gives many scans one name. |
| The stretch | Yes, if both results have one. Cut-outs share their default name, and would replace each other at every run. So a `--from` that is changed and changed back leaves the other stretch on top. The reply names the right version. |
| The label | No. A job that was run by hand under the line's name would stay on top, while the line said "current". |
| The input's ID | Not for `--if-stale`, whose request is for the signal that has the name now. The export and an overtaken job do compare IDs, since there a mistake loses a result. |
| The other options | No, which is the point. |

## Labels and lifetimes

"Current" must leave the user where the job would have. So the result gains the request's label and lifetime, in one commit that fails if it has been dropped meanwhile.
A set that was given no label makes one up at each run. That one is marked and not gained, or `drop --label` would soon free nothing.
A result's labels may take 4 KiB, after which it is made again.

## What the export leaves out

It leaves out a result only for a later one from the same signals that either repeats it, or was asked for later with `--if-stale` and differs only in its inputs' versions, its ephemeris or its definition.
It writes any result that it is unsure of, and names each that it leaves out.
