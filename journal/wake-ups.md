# What a wire byte costs between machines

## The problem

The cipher, TCP and the copies round them took 13 to 17 ns of a sample's 45, and waking threads 4.5 more. The cipher and its
records must stay the standard library's. So the question was what else a byte pays for.

A sent byte of a result is copied six times: into TLS's record, into the batch, into the kernel, out of it, into TLS, and into the
disk's buffer. Direct I/O copies it no more, on either node. **The guess was that the four copies outside the kernel mattered.** They stay in the
near caches, and a profile with the kernel in it, of 4 nodes in network namespaces, gave each about 0.5% of a job. The cipher had 7.4%. Switching and waking
threads had 15%: 94,000 switches for 2^27 samples, or one for each 11 KB sent.

The floor is the cipher's 0.43 ns a byte for both ends, and about 0.2 for the kernel's copies. A job paid 1.7.

## What was changed

| For each MiB of a result | Before | Now |
|---|---|---|
| The task wakes the sender; the local writer | 4; 1, or 4 on tmpfs | 0.5, both together |
| Goroutines started for the local disk | 1 | none |
| The receiver is woken | for each packet | 4 times at most, by `SO_RCVLOWAT` |
| Calls on sockets that Go's scheduler is told of | all | none |

A sleeping receiver still takes whatever has come after 20 ms, since any byte is a sign of life.

Each alone, on a Zen 3 with another cluster running on its other cores: 6 two-core nodes behind links of 2 Gbit/s, 2^27 samples at DM 30, the copy sent.
These are medians and ranges of seven jobs in turn, and each cluster's first result was checked. [The switches](not-taken/transport-switches.diff) are kept.

| | Seconds | User + kernel ns | Thousands of switches |
|---|---|---|---|
| None | 1.34 (1.23-1.61) | 49.6 + 25.3 | 78 |
| Sockets bypass the scheduler | 1.46 (1.21-1.52) | 51.9 + 23.2 | 74 |
| The receiver sleeps for a batch | 1.31 (1.25-1.60) | 49.4 + 21.8 | 64 |
| Copies are woken every 2 MiB | 1.28 (1.24-1.71) | 46.2 + 23.5 | 69 |
| All three | 1.40 (1.28-1.78) | 43.1 + 21.1 | 57 |

**So they save 14% of the processor, and no time that this test can show,** since its cores were half idle. The first alone is within the noise. On a busy Zen 5 with
one core a node it cut 63.0 ns to 59.6, and 126,000 switches to 106,000. With twins there are few bytes, and the three showed no gain: 78 ns without them and 82 with.

## What was not taken

- **A slower timer for Go's monitor thread.** After it takes a processor from a goroutine that is in a system call, it wakes 50 times at 20 µs. That was 4% of a profile.
  With twins on a real disk, 1 ms of timer slack gave 68 ns against 75, and `SCHED_BATCH` 71. But jobs took 2.26 and 2.28 s against 2.09, and the median read beside them 18.6
  and 16.9 ms against 14.9. It also needs a guess at which thread that is.
- **[A small call in one packet each way](not-taken/one-packet-calls.diff).** HTTP/2 writes a header and its body apart. Joined, a call took 293, 222 and 324 µs against 243, 262 and 249.
  The likely cost is the hand-overs between its goroutines, which this leaves as they are.
- **Writes of 4 MiB** saved 15,000 switches of 126,000 and no processor time, and a read would queue behind four times the bytes on a hard disk.
- **Narrower series,** by arithmetic only. At 22 bits they save 8% of their bytes, and the bound on their error becomes 2.8e-6. At 20 bits, noise alone has 1.4e-6. The promise is 2e-6.
- **Rows in place of series,** by arithmetic only. At a distance d beyond its stretch, a node needs 1/2 - d/S of the band, where S is the sweep. So 8-bit rows are smaller out to S/4, and would save
  a quarter of the series' bytes. Splitting them again costs about what that saves, even at 5 ns a byte. It would halve the cost only if a cache already held those rows.
- **Encryption in the kernel** could not be tried: these machines are built without it.

## Twins check by turns

Two twins must store equal bytes, so the second's checks of its own arithmetic add nothing. One of each pair keeps them, for the mistakes that both would make. A node makes only
one of the two copies, so the unchecked twin alternates from task to task: otherwise half of the nodes would be no quicker. Neither twin packs its result twice. Seals and
checksums are as before. Splits of floats are always checked, since that is what finds numbers that are not finite.

Both twins in memory, 2^27 samples and a sweep of 2^22, in turn on two busy Zen 5 cores, took 21.2, 23.0, 18.4 and 19.8 ns a sample before, and 19.4, 19.1, 16.3 and 19.0 after.
The cost is that a mistake in an unchecked task is found only when its twin reports, and without a word of which step made it.
