# Folds in a whole job: a stronger check, and what is left to gain

This follows [Computing fine channels](fine-channels-by-subbands.md). The figures that stand are in
[performance](../docs/performance.md#folds-and-filterbanks-beside-dspsr). Jobs here fold 2^28 samples of two polarisations, on 8 cores and 4 nodes.
[Keeping a core](keeping-a-core.md) later reversed what it says of reads, of one long transform and of the number of tasks.

## A check that sees more than energy

Each transform was checked by its energy, so a changed sign or order went through. So did any damage to the bins, whose energy was taken after their use.

| Option | Why not, or why |
|---|---|
| A tone as the weights, as the voltages' filter has | No tables, but it tests one output, and so misses most numbers of the middle passes. Not built. |
| The other polarisation as the weights | Free, but it covers neither one polarisation nor a silent one. Not built. |
| Weights whose period does not divide the length | Their transform is a comb, so the check would be weak between its teeth. Not built. |
| **Random weights of a short period, times a random factor for each period** | Chosen. The output's weights are their transform: one table, made once a job by the kernels themselves. |

The earlier entry judged that this needed two large tables. It needs one for each transform. For a series the period is a tile, whose sum the check of
the split already has, so the input costs nothing and the tiles' energies are gone. The detectors sum the voltages as they load them. The split now uses `proof.Split`,
which has one tile of weights and a factor for each series, and not a table of them all.

In profiles at DM 71 and 512 channels, the checks' own kernels took 490 ms of 8 cores' time before, and 430 to 590 after. That is within the noise.
Tests change a size, a sign and an order at seven places in each kind of layout. Still not covered: the order of powers between the detector and the sums,
the cross terms, and a wrong product in a bin other than the one that is checked.

## The roofline is memory

With the host's other cores busy, each of 8 cores read this many GB/s, in pieces taken in random order:

| Each core's working set | Pieces of 512 bytes | 1 KiB | 4 KiB | 32 KiB |
|---|---|---|---|---|
| 2 MiB | 25 | 28 | 26 | 45 |
| 8 MiB | 3.6 | 5.2 | 5.0 | 8.2 |
| 32 MiB | 3.0 | 3.5 | 3.8 | 4.4 |

A block of all the series is 8 to 32 MB, so each sample is written to memory once and read 1.1 to 1.25 times: 23 to 24 bytes. The reads alone take 3 ns
at 4 GB/s. Go cannot prefetch, so that adds to the 3.3 ns of vector arithmetic. Together they are 6.3 ns, or 0.42 s. The first stage takes 8.5 to 10 ns in memory, and a job adds
about 1.5 ns for reading and 0.1 s for its start and end. Larger tiles would gain little, as the table shows.

## How to compare, on a machine this noisy

Whole jobs moved by 30% within a minute. Tasks of each variant, mixed in one queue, still moved by 10%, because cores differ. What worked was to draw the
variant at random for **each block**, and compare neighbouring blocks on one thread. That shows 1% in a few seconds, and tests ten switches at once.

## Each change alone

| Change | Gain |
|---|---|
| Fetch tiles by atomic loads whose values are dropped, eight to a turn of the loop. Adding up plain loads, to keep them, left fewer misses in flight | 11%, 13% and 13% of a block, in layouts of 128 x 8,192, 512 x 2,048 and (64 channels) 512 x 2,560 |
| Fetch a channel's rows that way before the multiply, if the spectrum is large | 10% with one transform of 2^18. With summed loads this had gained nothing |
| Read a recording's channels in groups of 8 MB, not a stream at a time | with 64 recorded channels, jobs of 1.41 to 1.67 s became 0.97 to 1.09. The planner also took half the tasks or fewer |
| Price a transform's tables, and its leaving the level-2 cache | at DM 10 the kernels of one transform took 1.25 times those of a split in a job, though they tie in memory. The model now splits there |
| Price a task at 4 ms and 0.3 ns a byte | the planner takes 32 tasks, not 64 or 128 |
| Rows that are read ahead no longer shrink a task | 16 tasks, not 32, at DM 500 and 64 channels: 800 MB on the wire fell to 340, and 2.6 to 3.4 s to 2.1 to 2.4 |
| Detect 1,024 frames at a time; keep tiles' entries by series; add a fast pulsar's four products as one vector | not timed alone |

| Tried and left out | Result |
|---|---|
| Fetching both polarisations' tiles at once | 1% slower than each before its transform |
| Not claiming tiles before the split writes them | 1 to 8% slower |
| Fetching the check's weights, the entries, the cells, the bins, the twiddles, the voltages, or each eighth or square of a spectrum | from 1% quicker to 5% slower, in four layouts |
| Reads of 128 or 256 KiB, which stay in cache | about 20% slower than 1 MiB: each read wakes other threads |
| A task keeps its core through quick local reads, for 40 ms | switching threads fell from 356 ms to 285 of 7,000, and tasks ended further apart |
| Other layouts | the model's best 7 to 12 in seven cases: the quickest was 0 to 9% quicker than its first, but for 22% at DM 500 and 64 channels, where the new prices favour shorter blocks |

**Whole jobs did not show these gains.** The folds' mean lead on DSPSR went from 2.0 to 2.1, in separate runs. Later the builds from before and after ran in turn, the second
with the stronger check and that hour's changes to the planner, scheduler and storage. Medians of three, before and after, were 1.32 and 1.39 s (DM 10, 512 channels), 1.26 and 1.35 (71, 512),
and 1.40 and 1.56 (10, 64). The ranges overlap, but **all three are 5 to 11% slower**, and the cause was not traced. The clear gains were at DM 500 with 64 channels, and with 64
recorded channels, where version 0.2.0 in turn took 2.49 s for 1.08. Next, time both builds on a quiet machine with the number of tasks fixed.

**Two tasks a core is best, and the planner still takes four.** At DM 10, the first stage took 0.90, 1.00 and 1.28 s with 16, 32 and 64 tasks, and at DM 71 0.88, 0.97 and 1.2.
Finer tasks draw thefts, which moved 200 to 300 MB. The planner prices neither those, nor how closely a node's tasks end when they take turns.

Forced counts, in turn, five jobs each (median seconds by the command, and the first stage's predicted time):

| Tasks | DM 10, 512 channels | 71, 512 | 500, 512 | 10, 64 |
|---|---|---|---|---|
| 8 | 1.01 (1.24) | 1.16 (1.30) | 1.32 (1.57) | 1.26 (1.49) |
| 16 | 1.14 (0.99) | 1.12 (1.06) | 1.48 (1.32) | 1.22 (1.22) |
| 32 | 1.32 (0.92) | 1.20 (0.98) | 1.59 (1.27) | 1.33 (1.12) |

Charging for thefts only where some tasks start late left the choice at 32, and so did tripling the price of a task's memory, which was not kept. What is
wrong is the tail: the model expects half a task's rounding even where equal tasks divide evenly among equal nodes. Mending that is worth about a tenth here,
but few tasks leave nothing to steal from a node that slows down, and that side was not measured.

Run in turn again, the later build was no slower than the earlier: 1.13 s against 1.20, 1.26 against 1.24, and 1.52 against 1.50, in the three rows above.

**Not mended.** At 4,096 channels each turn of the pulsar still sends a whole profile of sums, and the last stage takes 0.25 s. With 64 channels at
DM 500, the bank's batch and the inverse both outgrow the level-2 cache, and a sample takes 23 ns or more.

## Memory at 65,536 channels

Tasks that shared the channels each kept entries for every series, which alone took 64 MiB. They now keep their own. After a transpose, a frugal task also
fetches its voltages as it reads them, and not a whole block first. Both fit in 64 MiB again, where they had needed 96 and 512.

## Two reports

**DSPSR's abort on 2-bit samples** came from our file, whose length was not a multiple of the 512 samples in which DSPSR counts levels.

**Two differences of 1% in weights,** reported for jobs with both wrapped edges and gaps, were not found again. Their seeds had not been kept. These all matched the reference:
the wrapped and gapped jobs among the first 2,400 of the fine method's random test, on an early build and on this one; about 800 more of that test, all forced to be so;
and 8,000 of a new test with both methods, gaps at the ends, sweeps of several laps, and input that had been dedispersed before.
One change since then mended swept gaps beyond the ends of a wrapped signal. It may have been the cause, but that is not shown.
