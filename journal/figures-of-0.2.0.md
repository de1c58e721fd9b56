# Figures of version 0.2.0

These stood in `docs/performance.md` until the check before 0.3.0. They were measured before the sub-bands replaced blocks and the scheduler,
storage and catalog changed, so they are a baseline and no claim about the present build. Accuracy, memory and the scans were measured again.
The row step and recovery were not, since the machine's load average was 60 to 220.

Both machines are AMD EPYC with 32 virtual cores and 125 GiB. The **quiet** one had 256-bit kernels and no other work. The **busy** one had 512-bit kernels, and load averages up to 370.

## The row step beside FFTW and MKL

A transform, a chirp and an inverse on one core, in nanoseconds a sample: `bench/rowstep/run.sh PREFIX`. The peers multiply
by a table made beforehand, while ChirpDB computes its chirp. The **quiet** columns are one run, with FFTW planning on 16 or
more other cores. The **busy** ones are the median of three. With 256-bit kernels ChirpDB is slower than both on short rows.

| Length | Quiet, 256-bit: ChirpDB | FFTW | MKL | Busy, 512-bit: ChirpDB | FFTW | MKL |
|---|---|---|---|---|---|---|
| 2^12 | 6.7 | 3.5 | 4.0 | 2.4 | 1.8 | 2.9 |
| 2^14 | 8.6 | 5.5 | 5.4 | 2.6 | 2.8 | 3.7 |
| 2^16 | 7.1 | 8.4 | 7.1 | 2.8 | 4.2 | 4.5 |
| 2^18 | 11.1 | 8.2 | 14.1 | 3.0 | 5.6 | 6.2 |
| 2^20 | 9.2 | 28.7 | 11.0 | 3.6 | 13.1 | 8.6 |
| 2^22 | 16.8 | 22.8 | 24.0 | 5.1 | 16.4 | 11.3 |
| 2^23 | 9.9 | 28.2 | 15.9 | 5.0 | 16.4 | 11.8 |

On a quiet machine with its other cores idle, ChirpDB took 6.9 at 2^12, 6.8 at 2^16 and 10.2 at 2^22 (medians of three).

## Accuracy

Relative L2 error against float64, for noise. The promise is 2e-6. `chirpdb verify` measures it for any result, and
`chirpdb bench --verify` for fresh data.

| Job | Length | Error | At the prime length 67,108,859 |
|---|---|---|---|
| `dedisperse`, blocks | 2^30 | 2.6e-7 | |
| `dedisperse`, transposes | 2^30 | 4.0e-7 | |
| `dedisperse --edges wrap` | 2^26 | 3.4e-7 | 7.1e-7 |
| `fft`, `ifft` | 2^26 | 2.2e-7 | 4.5e-7 |
| `filter`, against numpy | 2^26 | 3.4e-7 | 7.1e-7 |

The worst of some 3,200 small random jobs by transposes, with tones and pulses, was 1.04e-6. A prime length takes about
three times as long as a smooth one when the whole length is transformed.

## Memory

**Busy** machine: 4 nodes on 8 cores, with segments in `/dev/shm`. The peak is of each node's anonymous memory (`RssAnon`):
its buffers, and a Go heap of 20 to 45 MiB. The program's own pages add 33 MiB.

| `chirpdb bench` | Budget, MiB | Peak MiB a node | Seconds |
|---|---|---|---|
| `--log2 28 --sweep 26` | 2,048 | 1,850-2,020 | 1.4 |
| the same, spilling | 512 | 562-574 | 1.7 |
| `mixed --for 10s --log2 24,26,28 --method transpose` | 1,024 | 1,114-1,132 | |

A node gives its buffers back 2 to 4 minutes after it last used them, and then holds 54 to 61 MiB in all. On the nodes that
keep the catalog, a second process held 90 to 92 MiB after `mixed`.

## Ingest and export

**Busy** machine, 4 nodes, files of 2 GiB, mostly single runs. GB/s of file, and the client's peak MiB. `cp` of the same
file ran at 1.8 to 2.1 GB/s.

| File | `chirpdb ingest` | From a pipe | `chirpdb export` to DADA |
|---|---|---|---|
| DADA, 8-bit | 2.9-3.0 (333) | 1.16 (108) | 1.4-1.8 (190) |
| DADA, MeerKAT heaps | 2.4 (301) | | 1.9 (189) |
| GUPPI | 3.1-3.4 (333) | 0.91 (351) | 1.8-1.9 (194) |
| VDIF, 2-bit | 2.0-2.4 (608) | 1.34 (193) | |
| VDIF, CHIME | 1.7 (594) | | |

From Python (`bench/python/throughput.py`, 512 MiB, load 80 to 300), ingest ran at 0.7 to 2.0 GB/s, and slices at 1.2 to 1.7.

## SQL

**Busy** machine, load above 100. Scans of 2^30 samples through psycopg, with one core a node; median seconds of five.

| Query | 2 nodes | 4 | 8 |
|---|---|---|---|
| The ten strongest millisecond bins of `power()` | 0.78 | 0.45 | 0.26 |
| `stats()` | 1.89 | 1.06 | 0.54 |

`SELECT 1` takes 1.4 ms, and a million rows of `samples()` 2.8 to 4 s. Among a million versions, a lookup by name takes
1.2 to 2.2 ms and a full listing 11.6 s (`go test ./internal/server/sql -run '^$' -bench MillionVersions`).

## Recovery

**Busy** machine: `go run ./faults/cmd/faults loss`. A job by transposes, on 16 nodes that share 12 cores, loses a node at 10, 50 or
90% of the way; one run each. A power cut looks like a pause. The last column is with `--samples 1073741824 --by pause`.

| Node lost | 2^27, killed: seconds | 2^27, paused | 2^30, paused |
|---|---|---|---|
| None | 0.8-1.6 | 0.9-1.2 | 7.2-8.7 |
| A worker | 0.9-1.5 | 2.0-3.2 | 10.4-11.0 |
| The job's driver | 1.1-1.4 | 3.2-3.4 | 11.3-12.3 |
| The admitter | 1.0-1.5 | 2.0-2.6 | |
| The catalog's leader | 1.0-1.6 | 1.7-3.2 | 10.8-11.5 |

At most 22 tasks were redone of 256 or 448, and at 2^30, 28 of 429.

The catalog, on the **busy** machine: `go test ./internal/cluster/host -run '^$' -bench NAME`.

| Name | Measure | Result |
|---|---|---|
| `Commit` | A commit with five members, p50 and p99 | 4.2-4.4 ms, 11-14 ms |
| `Failover` | The next commit after losing a follower, or the leader | 0.03-0.27 s, 1.0 s |
| `Failover` | Until that node counts as down, if no other calls it | 3.1-3.3 s, 4.5-4.6 s |
| `MillionKeys` | Restart all members; rebuild one | 5.8-7.3 s; 5.2-8.4 s |
| `MillionKeys` | Backup; restore | 4.4-5.4 s; 12-19 s |
