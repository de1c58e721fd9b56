# Events and usage

## The problem

A drop through SQL was in no log and no view, because only the HTTP handler logged it. Nobody could say who filled the disks
without adding up every version, which takes 5.6 s at 320,000, and counts an appended recording once for each append.

## Events

They are written where the transaction is built, not in the handlers, so a new interface can't leave them out, and a crash can't part
an event from its change. Who is acting travels in the context. Passing a caller to the registry of nodes, the janitor and the rest would have changed dozens of signatures for one line each.

Each event has a key of its own, since appending to a page would make all changes race. Once a minute they are moved to the
pages that [old jobs](job-archive.md) use, whose code became the package `pages`. In its test, 12,030 made-up events took 218 KB. Real ones
have longer details, and were not measured. Jobs' results make no event, as the job's record says the same and they would crowd out the rest.

## Usage

Quotas already kept a sum for each user as entries that the janitor adds up, and usage is a second such ledger. The question was what to enter for a recording.

| Option | Why not, or why |
|---|---|
| Each holding's own files | Right for appends. But moves, `accept-loss` and the conversion from 0.2.0 make hard links, so a converted recording of n appends would count about n/2 times. |
| Ask the segments' indexes | They know each file's writer, and finding its user means reading every holding. |
| **The size of its largest version** | Right for appends and links, with one small record for each recording. |

That counted too little once the latest had been dropped to the trash and another appended, so the record now has [a length for each branch](reading-storage.md#mended-afterwards).

At first every purge was conditional on that record. The versions of one recording then raced, one went in each of the janitor's rounds, and the
power-cut test found files outlasting their versions. Now only the purge of a version that ends a branch touches it, and tries again at once if it loses.
