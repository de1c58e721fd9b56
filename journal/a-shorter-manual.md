# A shorter manual

**The problem.** The manual had 43,861 words by `cat docs/*.md README.md | wc -w`, and the changelog 10,384. Each fix had added a clause, so the common case lay among rules for rare ones, and pages used the code's words before they defined them. Known issues were half of the README.

| Option | Outcome |
|---|---|
| Tighten the sentences | Not tried. They were already too tight to read once. |
| Move the detail to reference pages | Not taken. The reader still has to decide which pages to skip, and the text still has to be kept true. |
| Rewrite each page, with the common case first | Taken: 30,961 words, and 5,015 for the changelog, before this release's new features were added. |

A fact stayed if a user could act on it, or be misled without it. No promise or tolerance changed. Three kinds of text went:

- **Refusals whose error names the remedy.** The manual now gives the rule once, and leaves the cases to the error.
- **Rules that only the code needs.** The definition of `--sk` went to the comment of `dsp/zap`, and the glossary's words for the code to CONTRIBUTING. Those of weights, searches and ingest's rarer fields were in their packages already. The rest are below.
- **Upgrade steps that a later release undid,** such as sealing by hand. Nobody installs the releases in between.

The rewrite found one false step: `operations.md` still said that any command creates a new cluster's catalog.

## Rules that left the manual

They held at commit 0e7cc11a, whose `docs/` has them in full.

**Jobs' limits.** Voltages at several DMs may have 2^20 tasks, and 2^22 tasks times DMs. A job's records of its results, at about 3 kB each, may take 3.5 MiB. `--sk` needs 32 blocks. `--channels` may exceed 65,536 if the input's do. Real samples with a DM are cut at multiples of 4, and `wrap` needs such a length. A `--band` within a channel is a fraction p/q of it, where p is at most 64 and neither has a prime factor above 5; its 2-bit blocks count from the recording's start. A search's widest pulse is also at most 2^22 samples over the channels, and half of the signal. A complex response's delays are those between which 99% of an impulse's energy comes, recorded as `response_delays`; `--edges pad` refuses it for power. The filter of `--rm` keeps its taps whole to its longest delay, and tapers over 512 more.

**Planning.** A job's size is its least work over the number of nodes, or its idle time less 3 s if that is more, and the first two thirds of a second hardly count. What is left of a job is due no later than a new job of twice that size. In a lull, the price counts up to two users who lately had jobs. A job may start without a third of its nodes, and leaves each running job an eighth more disk than its result; small jobs may take a hundredth of the free disk from that slack. Drivers report every 0.1 to 0.4 s, and tasks never pass through the admitter, so its successor needs only the next reports. The planner prices a slow link between machine rooms, but picks nodes with no regard to rooms. A cache's filling is divided among the jobs expected in the next hour, and at least two; a ring is dealt afresh once a new one would be a quarter wider. Copies are not computed if one rack has over 60% of the job's nodes. The two x86 kernels count as alike unless the job makes power, zaps, takes a part of a channel or stores under 24 bits. From 60 nodes of one core, or 120 of two, the catalog's nodes and the admitter drive no jobs, since every job waits for them. A job of over 131,072 tasks runs in sections; a search's checkpoints may take an eighth of the free room. Nodes keep the band's edge of ingested batches in memory for a week, and without it a first job reads all its input before it stores anything.

**Storage.** A batch has 256 KiB to 64 MiB, and a run up to 32 batches. With `--distributed-by stream` a batch may have 32,768 gaps, each counted for every segment that it touches. A disk counts as spinning if it takes 4 ms to read a mebibyte, or 8 ms to sync. A file has 1.6% of parity, which mends two pages in 2 MiB. Fair shares apply only if another user has called the node within 30 s. `survives` never counts the last two nodes or a spare. A rebuild with nowhere else to go may put too many files of a stripe in one rack. A drain that leaves one node outside the largest rack gives sealed recordings two copies.

**The catalog.** A member holds room for a second copy in the file `reserve`, which it must write where the file system sets no room aside, as on ZFS. A majority of nodes that have not restarted is enough for a recovery, since none can have an old disk. Its timeouts lengthen if a majority needs a disk that takes 150 ms to sync. On a large cluster, nodes 6 to 37 relay its news, and a node goes to the members itself after 8 s of silence, or 32 s at 1,000 nodes.

**SQL.** A statement may have 1,000 `WITH` queries and 64 windows, and take 320 MiB with its buffers. A node's SELECTs share 3/8 of its jobs' memory, or 416 MiB, and prepared statements an eighth, or 128 MiB. Sessions with an open result may run 8 more SELECTs. `sslnegotiation=direct` is not offered, and asyncpg does not fail over in a string with an IPv6 address.

**Figures.** At 499 machines the cluster was a third idle, at 22 jobs a second; the catalog's leader used 0.66 of a core, and the admitter 0.41. Among 600 nodes on one machine, a restart took 14 s, and no job failed while the leader was killed and a tenth were cut off. A prime length had an error of 4.4e-7. On 4 busy cores with AVX-512, 2^28 samples took 1.98 s (1.67-2.46), and FFTW-MPI 5.50 s (5.20-6.25).
