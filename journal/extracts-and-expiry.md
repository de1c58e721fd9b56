# Extracts and expiry

The disks fill in 65 weeks. Cut-outs were results: 3 to 12 times the raw size, with no trash, and with a 2-bit recording's levels fixed.

## How an extract is written

| Option | Why not |
|---|---|
| Share the source's pieces | Whole pieces only, and the source's stripes could not be freed. Not built |
| An ingest that a node feeds | A crash leaves an open version under the name, which needs resuming, and shows a private start meanwhile. Not built |
| Read as floats, and code them again | 16 times the memory at 2 bits, and levels need not be distinct. Not built |
| **A mover, fed by a read in the recorded coding** | Taken. It commits once, and its files go with its node's session. The read is the usual one, with a bit copy in place of the decoding |

One node does all the copying, and a crash starts it again. That suits bursts.

## What it meets

An extract is the first recording with sources. Everything that took `Made == nil` for "its own embargo is all" had to be looked at:

- A load threw away a recording's sources. An append would have too, so that is refused.
- Its start is a burst's time. That would have shown in listings, in a result's `recording_start`, in the event of a join or an amendment, in a join's `first_sample`, and in an append's refusal.
- A repeat answers "it is there", after which the source may be purged. So it rereads the rows first.
- A join of both sidebands has no original bits, and is refused.

## Expiry

- The record alone says when. A timer that is put off for a job or a join moves only its key, since rewriting the record would make a long seal lose its race again and again. The delay is a quarter of the time overdue, up to an hour.
- `NAME@VERSION` means one version, as in `drop`, though for the rest of `set` it means the signal. The other reading would delete a good result along with a bad one.
- A restore with loss may have forgotten `--keep forever`, so it clears every expiry. A first idea was to compare a timer's revision with the restore's when it fires. A restore renumbers all keys, so that can't work.

## Last use

A job writes it in the transaction that queues it. Reads are noted in memory and saved at the next tick, once a minute for each node and version.
Writing it only with pins would have cost no commits, but short reads take no pin.
It costs the catalog one more key for each input of a job (18 to 19 for a tiny one), one for each purged version, and that commit after a read.

## Measured

Three nodes on three cores of a busy machine, three runs each, from a start that is not on a byte.

| Seconds | 2-bit | 8-bit |
|---|---|---|
| 1 MiB, by the command | 0.060 to 0.068 | 0.040 to 0.090 |
| 1 MiB, from Python | 0.029 to 0.101 | 0.018 to 0.028 |
| 1 MiB, by `chirpdb sql` | 0.055 to 0.079 | 0.044 to 0.052 |
| 256 MiB | 0.84 to 1.25 | 0.72 to 1.17 |
| Its ingest, once | 1.17 | 1.75 |

Three 2-bit bursts had fluences of 0.59, 2.96 and 23.51 in the recording, and the same in their extracts. The scenario `extract` passed 543 simulated cases, of which 499 met a fault.
