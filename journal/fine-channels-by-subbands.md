# Computing fine channels

## The problem

Folding 2^28 samples of two polarisations at a real pulsar's DM, release 0.2.0 ran at 0.4 to 0.9 times the speed of DSPSR.
It made all the voltages first, by transposes, and only then cut them into channels. With smooth windows, a channel depends
only on the input within its own sweep. So no voltages of the whole band are needed, and no exchange.

## What a prototype found

These figures came from a prototype, in memory, on 8 cores, with no self-check, weights or polycos, and float32 sums.

| DM, channels | 10, 512 | 71, 512 | 500, 512 | 10, 64 | 71, 64 | 500, 64 |
|---|---|---|---|---|---|---|
| DSPSR after its start-up, seconds | 1.34 | 1.97 | 3.07 | 2.05 | 3.02 | 5.94 |
| Prototype, 512-bit | 0.37 | 0.61 | 0.74 | 0.48 | 0.63 | 0.97 |
| Prototype, 256-bit | 0.62 | 1.05 | 1.34 | 0.81 | 1.16 | 1.44 |

It had two programs. One, only for 512 channels and short sweeps, made one transform with lanes across channels. The other
split the band by a polyphase bank. At DM 71 and 512 channels, each of these changes alone cost it:

| Change | Time |
|---|---|
| Reusing tiles of series in order, not the last freed first | +11% |
| Small pages | +11% |
| Copying to and from tiles, not fused with passes | +8% |
| Touching tiles before use | +8% |
| Oversampling by 1.6 with 5 taps; by 2 with 4 | +18%; +23% |
| A stored chirp, not computed as needed | +4% |
| Ringing of 7, 6 and 5 over a taper's width | errors of 8e-7, 2e-6 and 1e-5 |

## The design

**One program, not two.** Every spectrum is left as rows of consecutive bins, so a channel is a run of rows, wherever they
came from. Then the two paths differ only in the source of a block: the samples, one series for one or more channels, or
several series for one. The price is a second crossing of lanes, in the inverse. In alternate runs at DM 10 and 512 channels
the prototype took 0.43 to 0.47 s, and the first draft of this, with its self-check, 0.64. At DM 71 they took 0.59 to 0.66 and 0.68.

**One grid of blocks.** The prototype gave each channel its own hop, so that its blocks ended at different times and freed tiles
steadily. But each task then splits a whole block twice: by arithmetic, 6 million samples at DM 500. Here all channels share
a hop, and tiles are still reused while hot: as each series is read, the next block is split into its tiles.

**A task is keyed by the input's time,** so each channel has different frames in it. It keeps only the phase bins that they touch.
Sums are float32 unless a cell would be added to over 128 times, and every later stage adds in float64.

**Layouts are chosen by a model.** Processor time for each sample of one polarisation, in ns, with 8 busy cores:

| DM, channels | Series x block | ns | Series x block | ns | Series x block | ns |
|---|---|---|---|---|---|---|
| 10, 512 | 1 x 2^18 | 7.3 | 1 x 2^19 | 8.6 | 512 x 2,048 | 8.9 |
| 71, 512 | 1 x 2^20 | 9.2 to 12.7 | 128 x 8,192 | 9.7 | 512 x 4,096 | 8.9 to 10.0 |
| 500, 512 | 1 x 5 x 2^20 | 15.5 | 512 x 16,384 | 12.1 | 1,024 x 8,192 | 13.1 |

The machine was shared, and repeats differ by 20%. The first model chose one transform even at DM 500, since it took no
account of blocks that leave the level-3 cache. Its constants are still rough.

## Each change alone

| Change | Gain |
|---|---|
| One kernel call sums all of a block's runs and products, halos included; runs are added to their cells 512 at a time | 10.7 to 8.4 ns at 1 x 2^17, with unpadded short transforms |
| Tasks no longer than a stored piece run where it is, not in a node's unbroken stretch | on 4 nodes, 612 MiB on the wire fell to 100 at DM 10, and 595 to 240 at DM 71 |
| Touching a channel's rows before they are multiplied | none: the touches took what the kernel saved, so it was left out |
| For a recording of 64 channels, tasks of one block of many channels, near their rows | none: 590 MiB fell to 450, and 1.80 s became 1.86, so it was left out |

## The self-check

| Stretch | Check |
|---|---|
| the split | a randomly weighted sum of each batch of series, against the adjoint's weights on the samples |
| series while they wait, the forward transform, and the spectrum until it has been used | the energy of each tile as it was made, against the spectrum's |
| the window and chirp | one random bin of each block, against float64 |
| the inverse and the detection | the energy of the bins, against the power of all the block's frames |
| the sums | as in [the self-check](self-check.md): marks for coverage, energy, seals, and a weighted sum across the exchange |

Tests change one number in the series, the spectrum, the voltages and the frames, in each kind of layout. Not covered: damage that
keeps the energy, damage to a product bin other than the one that is checked, and the cross terms before they are summed.

## The whole job

`bench/dspsr/run.py`: the whole command, on a local cluster of four nodes on 8 cores, in turn with DSPSR less its start-up. DSPSR had
measured FFTW plans with vectors. Each row's result passed `chirpdb bench check`. Other programs kept all the machine's cores busy, so DSPSR
took up to twice its time in the table above. These are the better of two runs, in seconds.

| Job, DM, channels | DSPSR | 512-bit | Lead | 256-bit | Lead |
|---|---|---|---|---|---|
| fold, 10, 512 | 1.14 | 0.80 | 1.4 | 1.17 | 1.0 |
| fold, 71, 512 | 1.96 | 1.12 | 1.7 | 1.52 | 1.3 |
| fold, 500, 512 | 3.82 | 1.44 | 2.6 | 2.13 | 1.8 |
| fold, 10, 64 | 4.08 | 1.61 | 2.5 | 2.18 | 1.9 |
| fold, 71, 64 | 5.20 | 2.06 | 2.5 | 2.56 | 2.0 |
| fold, 500, 64 | 6.29 | 3.09 | 2.0 | 3.62 | 1.7 |
| filterbank, 10, 512 | 2.43 | 0.83 | 2.9 | 1.23 | 2.0 |
| filterbank, 71, 512 | 2.90 | 1.14 | 2.5 | 1.58 | 1.8 |
| filterbank, 500, 512 | 6.38 | 1.91 | 3.3 | 2.46 | 2.6 |
| geometric mean | | | 2.3 | | 1.7 |

That is short of the aim, which was 2.5 in every row and 3.3 in the mean. Other shapes had one timed run, and DSPSR's `-x` was not searched for:

| Fold | DSPSR | Now | Release 0.2.0 |
|---|---|---|---|
| 16 channels | 10.76 | 2.80 | 4.73 |
| 4,096 channels | 3.38 | 2.94 | 5.06 |
| 512 from a recording of 64 | 2.06 | 1.47 | 1.37 |
| one polarisation | 1.00 | 0.55 | 1.41 |
| an octave of band, DM 10 | 4.17 | 1.83 | 3.90 |
| a millisecond pulsar by polyco | 3.26 | 1.99 | 3.87 |

## Where the rest goes

By count a sample needs about 15 vector operations with one transform, and 20 with a split: 2.5 to 3.3 ns at the 6 a
nanosecond that the prototype measured on a busy core. The first stage takes 5.7 to 9 ns, and 12 at DM 500 and 64 channels, because a block
does not fit the level-2 cache and Go cannot prefetch. In a job at DM 10, planning took 16 ms, the last stage 45 to 80, and the commit 6 to 19.

- **Long sweeps read half their rows from other nodes.** Stored pieces go round the nodes, and such a task spans many.
- **A recording of many channels has short stored rows.** Its first stage took 5.6 ns in memory, but in a job the kernels had only
  about a third of the processor time. Most of the rest went on reading half of those rows from other nodes.
- **Large profiles are costly to send.** Each turn of the pulsar leaves a whole profile of sums, 84 MB at 4,096 channels,
  and a millisecond pulsar leaves one in every task. Sums that all of a node's tasks shared would mend that, but tasks
  would no longer be pure.

## Tuning the whole job

The machine was shared, and the same binary's time moved by 25% within a minute. So variants of a kernel were mixed in one
queue of tasks on 8 cores, and compared by their threads' time. Whole jobs could not be compared that closely.

**Where a job's time went,** before these changes, by sampling all 8 cores. Milliseconds of one core, for the largest items:

| DM, channels | 10, 512 | 71, 512 | 10, 64 | 500, 64 |
|---|---|---|---|---|
| All: 8 times the command's wall time | 7,700 | 9,300 | 10,100 | 23,400 |
| Idle: the command's start, planning, the tail and the commit | 1,280 | 1,390 | 1,630 | 3,170 |
| First pass of the forward transform, which waits for memory | 700 | 840 | 1,020 | 1,670 |
| The multiply, which at DM 10 and 512 channels gathers from memory | 800 | 280 | 400 | 720 |
| Claiming tiles and writing series to them | | 670 | 500 | 1,480 |
| The self-check's sums | 210 | 400 | 480 | 1,070 |
| Copies and ciphers | 370 | 460 | 340 | 1,550 |
| Waking and switching threads | 240 | 380 | 340 | 1,080 |

Planning took 8 to 11 ms, the commit 5 to 8, and the last stage 50 at 512 channels and 10 at 64. In memory, with 16 or 32 tasks, the first stage
took 0.52, 0.69, 0.69 and 1.36 s. In the job, where the planner wanted 32 to 256 tasks, it took 0.81, 1.00, 1.18 and 2.58.

Builds from before and after, which also differ by other work of the same hour, then ran in turn. Medians of three whole commands fell from 1.27 to 1.13 s
(DM 10, 512 channels), 1.43 to 1.06 (71, 512), 1.94 to 1.41 (500, 512), 1.53 to 1.16 (10, 64) and 2.23 to 1.73 (71, 64). DSPSR took 1.58, 2.17, 3.39, 2.41 and 3.54.
[Performance](../docs/performance.md#folds-and-filterbanks-beside-dspsr) has another run, in full. DSPSR aborts near the end of the script's 2-bit recording, so that row has no lead. Our own time for it fell from 1.19, 1.28 and 1.43 s to 0.77, 0.77 and 0.93, and each of the later results was checked.

| Change | Gain alone |
|---|---|
| A series' tiles of one polarisation are fetched by a loop of their own, just before its transform | 11.1 to 9.9 ns at DM 71 and 512 channels, 13.8 to 12.9 at DM 500, and 12.0 to 11.5 at DM 71 and 64. The prototype had lost by this. Fetching both polarisations at once gained less |
| Runs of 8 batches on a node, with tasks that run there | with 16 tasks, the first stage sends 7 to 58 MB. With the planner's own count, 617, 583 and 1,032 MB fell to 377, 387 and 745 (DM 500 at 512 channels, DM 71 and 500 at 64). No gain in time stood out from the noise |
| Reads of 1 MiB, not 128 KiB, since each lends the core to another task | not timed alone |
| A task's cells lie close, and are listed without allocating; tasks' set-up is priced; kernels for 2-bit levels | not timed alone |

| Tried and left out | Result |
|---|---|
| A task keeps its core through a local read, unless that takes 3 ms | worse packing: a node's four equal tasks ended at 350, 670, 690 and 850 ms, and drew spare attempts. Taking turns, they end together |
| In one long transform, doing the last step a group of channels at a time, just before the multiply | 11.5 ns became 11.6, or 10.9 with the rows fetched first |
| Fetching ahead for that transform's first pass, or for each eighth | 11.6 and 10.6; with the change above, 11.2 to 11.5 |
| Fetching ahead for long inverses, or for their products | 0 to 12% slower, but for one layout |
| Other layouts | of the model's best 10 to 16 in each of seven cases, the quickest was 0 to 25% quicker than its choice, and single timings moved by as much |

My wrong guess was that fewer, longer, local tasks would bring a job down to its time in memory. With 16 tasks on 8 cores, what
the wire saved was lost at the tail. Only nodes' first copies form runs, so a task that is taken over still reads half its rows from afar.

Damage that keeps the energy was still missed then. [Folds in a whole job](folds-in-a-job.md) mends that, and goes on with the tuning.
