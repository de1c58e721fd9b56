# What a sample costs the processor

This follows [one-machine-speed.md](one-machine-speed.md) and [fft-kernels.md](fft-kernels.md). Blocks were twice as fast as
FFTW-MPI with no margin at 2^28, and 1.8 times at 2^30. The cores were nearly always busy, so only a cheaper sample could help.

The **quiet** machines were fresh 32-core Zen 3 virtual machines (AVX2) on shared hosts. Their cores behave like hyperthreads,
and their neighbours matter: the same row took 15 ns a sample on 16 cores of one and 22 on another. Compare figures only
within a table. The **busy** one is a Zen 5 (AVX-512) at load averages of 15 to 100. Times are nanoseconds a sample unless they say otherwise.

## The profile at the start

`perf record` on 16 cores of a quiet machine, three jobs of 2^28, the kernel included.

| Part | Blocks | Transposes |
|---|---|---|
| Package `fft`, with the self-check's sums | 33.3 | 34.2 |
| The kernel | 19.5 | 26.2 |
| of which taking and freeing tmpfs pages | about 9.5 | about 11 |
| AES-GCM | 4.9 | 10.5 |
| `memmove` | 3.6 | 8.2 |
| Hashes | 2.5 | 3.5 |
| All | 67.4 | 91.4 |

No function was over 7.3 for blocks.

## Why the 256-bit kernels were slow

The guess was register spills or a scalar fallback. There was no fallback, and spills were a tenth of one kernel. Part of the
"three times" was only the machine: forced to 256 bits, the Zen 5 took 4.0 at 2^12, against 2.4 with 512 and 8.6 on the Zen 3.

**Instructions.** The disassembly showed these, all fixed in "Cut the instructions in the vector kernels".

| Found | Fix |
|---|---|
| A quarter to a third of a portable kernel's loop was no-ops, one for each inlined wrapper | Every kernel is generated on `archsimd` types, not only the butterflies. |
| Our own helpers still left 24 in the radix-8 loop | The compiler drops a no-op if the caller has an instruction on that line. So a generated function is one line. None are left. |
| A test for "no twiddles" before each of seven stores, with two register moves after each | One test. |
| Sums of addresses took two more instructions for each load | Loops step a pointer. |
| The 256-bit transposition came back to each cache line after 15 others in the same set | It finishes eight rows first. |
| A weighted sum and its energy were two passes | One. |

On the Zen 5 that gave only 5 to 12% with 256 bits, and on a Zen 3 about 6% at 2^12 (8.1 against 8.6 to 8.8, on different machines).

**Changing between SSE and AVX.** This was found by accident. A trial of matrix shapes showed that narrow batches cost far more
than their extra calls could explain, and the profile charged 7% to two small functions that do no arithmetic. Go's ordinary code uses SSE,
the compiler never clears the upper halves of the registers, and some processors stall at each change. Every kernel now ends with
`ClearAVXUpperBits`. The row step on one quiet core, three runs of each in turn:

| Length | Before | After |
|---|---|---|
| 2^12 | 8.15, 8.12, 7.93 | 6.86, 5.66, 9.57 |
| 2^16 | 8.37, 8.28, 8.05 | 6.80, 6.84, 6.76 |
| 2^22 | 12.10, 10.89, 10.71 | 10.65, 10.22, 9.41 |

The Zen 5 showed no change, which is why the kernels' first tuning missed it. Intel was not measured.

Two traps in the toolchain: `for range x` in a function on portable vectors crashes the compiler, and `IfElse` inside a closure was
not inlined on `archsimd` types, so it spilled everything round a call.

## The shape of a long row

The first tuning, on one core, found that shape didn't matter. With 16 cores at once it does, at 2^23, where each core's inner panel was 4 MiB
and they share 32 MiB of cache. Separate binaries run one after another gave only noise (18.7 and then 14.3 for one shape). "Time the shapes
of a long row's matrix side by side" runs them in turn in one process. Medians of five, in place:

| Height, and columns at a time | 2^22 | 2^23 |
|---|---|---|
| 256, 256 (as it was) | 22.4 | 27.6 |
| 512, 128 | **21.4** | 21.8 |
| 1,024, 128 | 22.0 | **21.6** |
| 1,024, 32 | 22.4 | 23.0 |
| 2,048, 16: all within the level-2 cache | 23.9 | 25.3 |

The height now grows to keep a panel at 1 MiB. At these shapes, not working in place was within 4% either way on both processors, so that stays.
A wrong guess: that fitting both steps in the level-2 cache would win. Memory then gives runs of 128 bytes, and that costs more.

## Pages of tmpfs

A small C program wrote and removed 24 MiB files on four cores of the busy machine. For 16 bytes, which is a sample's two copies:

| Way | Writing | Freeing |
|---|---|---|
| New files, small pages | 8.6-9.3 | 3.1-3.4 |
| Over old files, three times in four | 3.9 | 1.1 |
| New files, `MADV_COLLAPSE` before each 2 MiB | 2.6-3.0 | 0.1 |

Reusing the files of dropped results was therefore not built. It would help only a user who drops as fast as they compute, keep dropped data
on disk, and let a slow reader of a dropped file see another's bytes and report rot. Huge pages keep no state.

In whole jobs they gave far less than that promised. Blocks at 2^29 on a quiet machine, each job straight after dropping the last, six of each in turn:

| Variant | Seconds | User, system CPU-seconds | Outcome |
|---|---|---|---|
| Small pages | 2.48 2.49 2.49 2.34 2.49 2.83 | 27.4, 11.4 | |
| Huge pages for the whole file at once | 2.30 2.33 2.24 2.43 2.50 2.62 | 28.4, 8.4 | **Kept**: about 4% |
| One huge page at a time, to write it while it is in cache | 2.49 2.58 2.46 2.53 2.49 2.57 | 29.9, 8.4 | Rejected |
| Small pages, without the two hashes round a store | 2.48 2.47 2.35 2.46 2.63 2.46 | 26.6, 11.1 | 1%, so not worth fusing them |

With half a second between jobs, so that freeing wasn't timed, there was no gain at all (medians 1.10 and 1.09 s at 2^28). And on the busy machine, which gives free
huge pages back to its host, zeroing them took 12 to 20 against about 3: later jobs were no slower, but a cluster's first took 4.6 and 6.0 s against 2.9 and 2.8.
None of this touches a real disk. Segments later went back to small pages ([housemates](housemates.md)).

## The length of a block

A block of 2^22 computes 1.33 samples for each that it keeps, and one of 2^23 only 1.14. Forcing each, in turn on one quiet cluster, in seconds:

| Block | 2^28 | 2^28, two cores hogged | 2^30 |
|---|---|---|---|
| The program's choice | 1.21 1.10 1.10 1.03 1.04 | 1.38 1.35 1.34 1.26 1.12 | 4.10 3.71 3.73 |
| 3 x 2^20 | | 1.55 1.38 1.38 1.27 1.24 | |
| 2^22 | 1.14 1.04 1.07 1.08 1.09 | 1.43 1.29 1.25 1.08 1.16 | |
| 3 x 2^21 | 1.13 0.93 1.05 1.08 1.06 | 1.40 1.28 1.26 1.10 1.11 | 4.07 4.22 4.18 |
| 2^23 | 1.05 1.14 1.14 1.09 1.41 | | 3.60 3.71 3.84 |

The choice (2^22 at 2^28, and mostly 2^23 at 2^30) is within the noise of the best, and was left alone. No forward transform is done twice but for the halo.

## Results

One quiet machine, v0.1.0 and commit 7211073 in turn, with `bench/one-machine.sh`. Every timed job is listed, in seconds, and commas part the runs.
That commit also has other changes, to the scheduler and the transport, so the gain is not all from this file. Errors were as before: 2.6e-7 to 2.7e-7
by blocks, and 3.4e-7 to 3.9e-7 by transposes.

| Case | ChirpDB | v0.1.0 | FFTW-MPI, stored | Ratio of medians | Target |
|---|---|---|---|---|---|
| `blocks`, 2^28 | 1.21 1.25 1.14, 1.17 1.09 1.23, 1.28 1.14 1.23 | 1.25 1.19 1.18, 1.33 1.40 1.38, 1.42 1.45 1.57 | 2.36 2.11 2.47, 2.61 2.51 2.21, 2.57 2.48 2.63 | 2.05 | 2: still no margin |
| `transpose`, 2^28 | 1.64 1.56 1.56, 1.73 1.68 1.59, 1.56 1.46 1.72 | 1.86 1.82 1.91, 1.99 1.88 1.82, 1.89 1.83 1.84 | the same | 1.56 | 1: met |
| `blocks`, 2^30 | 3.72, 4.29, 3.74 | 4.59, 5.20, 4.95 | 10.31, 9.50, 9.56 | 2.55 | 2: met |
| `transpose`, 2^30 | 5.85, 5.47, 6.07 | | the same | 1.63 | 1: met |
| `hog auto peer`, 2^28 | 1.42 1.21, 1.25 1.37 | | 7.14 5.84, 6.13 5.55 | 4.6 | 4: met |
| `blocks`, 2^28, real disk | 2.10 2.82 2.29 | | 2.99 3.30 3.15 | 1.4 | |
| `transpose`, 2^28, real disk | 2.32 2.16 2.56 | | the same | 1.4 | |
| `blocks`, 2^30, real disk | 8.5 (the untimed job: 20.3) | | 18.9 | 2.2 | |
| `transpose`, 2^30, real disk | 11.5 (20.4) | | the same | 1.6 | |

Run by run, the first ratio is 1.95, 2.15 and 2.10, and its median lies inside v0.1.0's range. A job of 2^28 takes 0.27 s more than a quarter of one of
2^30. Its longer halo and its last round of tasks are the likely causes; they were not measured apart.

The peer's two sizes were planned at the same time on different cores, which may have cost it something: at 2^30 it took 8.56 s on an earlier machine, and
against that the ratio would be 2.3. The first try at this table was lost, when planning the sizes one after the other had not ended in about ten minutes. The real disk
at 2^28 may have overlapped the end of the planning, and the peer's disk run at 2^30 came nine minutes after ours.

The row step with AVX2 was timed beside its peers only once, during that lost try, so with other cores busy. From 2^20 up it was 1.4 to 3.1 times FFTW and 1.2 to 1.6
times MKL, and the marks of three and two are still **missed**. With AVX-512, in three runs on the busy machine, it was 3.1 to 5.3 times FFTW and 1.9 to 2.7 times MKL. An earlier run there, beside tests, gave as little as 2.3 and 1.6.

## What is left

Time saved in the kernel came back in part as user time, and a row that takes 9.4 on one core takes 21 on sixteen. Counting passes gives about 200 bytes of
memory traffic a sample, or 45 to 55 GB/s. So the likely limit on these machines is the memory bus, with shared hyperthreads. They have no
counters, so that is inferred, not measured. Go has neither a prefetch nor a store that bypasses the cache.

Estimated from the profile at 1 to 2% each, and not built: a series for the chirp's phase across a vector's lanes, a table for the columns' twiddles,
and one pass for the output's sum and its hash. Encryption in the kernel, which has wider AES than Go, was not available (`CONFIG_TLS` is off).
