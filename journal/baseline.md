# The baseline, v0.1.0

Commit `d6ddb73f86a917febcdb0bc1f61813b4df838d2d`, "Run jobs by transposes, and test recovery in one process", is the
first that ingests a recording, dedisperses it by the three fused stages on a real cluster, and commits the result.
All later timing is against it, with `chirpdb bench`.

It is not a naive first cut. Pulled tasks, spill, the self-check, recovery, the cost model and the block method were
designed together and are all in it, so gains over it are those of tuning and of later trade-offs only.

## Why this design

A sample costs about 150 ns on the wire between the machines at hand, 65 ns on their disks and 5 ns in arithmetic. So
the design counts bytes first.

| Choice | Instead of | Why |
|---|---|---|
| Three fused stages, the spectrum never in order | two ordered transforms (56 wire bytes a sample), or FFTW-MPI's scrambled ones (40) | 26 bytes with the mirror, and 22 with three-byte numbers ([wire-precision](wire-precision.md)) |
| Results left in stripes | a fourth exchange | [stripes](stripes.md) |
| Exact blocks for short sweeps | always transposing | 9 bytes, and the same answer ([exact-blocks](exact-blocks.md)) |
| Pulled tasks | equal or weighted shares | [scheduling](scheduling.md) |
| Recomputation from kept tiles | replicating tiles, or restarting | replicas would double the wire for every job, to save 1/P of a rare one ([job-engine](job-engine.md)) |
| Embedded etcd, with witnesses | our own Raft state machine | [catalog-amnesia](catalog-amnesia.md) |
| Manifests on the segments | a catalog record for each row | [storage-layout](storage-layout.md) |

## What it did

On 16 two-core machines, 2^30 samples of 8 bits with a sweep of 2^20, from a working copy a few minutes before the commit:
transposes 11.5 s (13.7 s for the cluster's first job), blocks 6.1 to 7.7 s. Half of a node's CPU time went on writing
into the page cache.
