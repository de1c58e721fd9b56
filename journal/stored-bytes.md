# The path of stored bytes

## The problem

With its transforms removed, a job of 0.2.0 still took half its time. A prototype's profile gave TLS, TCP, new pages and checksums
26 ns a sample, against 11 for the new arithmetic, and a mock that stored each 256 KB as it was made spent about 15 on its second copy.

## How it was measured

`BenchmarkStore` and `BenchmarkRead` in `internal/storage/replica`: four nodes in one process on 8 cores of a virtual Zen 5, pieces of 16 MiB,
removal included. Figures are the whole process's processor time for 8 bytes, which is one sample of a result, as the median and range of
five alternating runs. **The machine had a load average of 105 to 130 on 32 cores**, so only large differences mean anything. User time was steadier than the sum.

| On tmpfs, ns | One copy | of it user | Two copies | of it user |
|---|---|---|---|---|
| **Streamed, as built** | 4.9 (4.0-7.5) | 2.3 | 20.3 (19.2-23.3) | 9.4 |
| The whole piece made first | 4.6 (3.8-5.5) | 2.5 | 19.6 (15.9-26.6) | 10.5 |
| Without parity | 5.7 (3.4-12.1) | 1.5 | 22.2 (15.6-49.7) | 8.5 |
| Copying into the segment's and the connection's buffers, as before | 5.2 (4.1-5.5) | 3.0 | 24.3 (17.8-28.2) | 11.0 |
| Without yielding the core after each step | 6.3 (4.0-15.0) | 2.3 | 31.5 (20.0-40.7) | 9.8 |
| A ring of 512 KiB for the piece (a bound: it stored wrong bytes) | 4.0 (3.5-9.1) | 1.5 | 21.5 (19.3-54.6) | 10.4 |
| Socket writes of 64 KiB, not 256 | | | 27.9 (20.0-39.1) | 10.6 |
| Socket writes of 1 MiB | | | 26.9 (18.9-36.5) | 10.4 |
| Small pages | 8.7 (8.1-11.1) | 2.1 | | |

On ext4, in three runs, one copy took 4.3 (3.9-5.3), with the extra copy 5.6 (4.6-6.0), and without direct writes 6.6 (5.4-12.1). Two took 22.1.
Reading 8 bytes took 1.4 locally and 12.6 from another node on tmpfs, and 2.7 and 14.1 on ext4.

- **Lending the bytes in place** saves 0.7 to 0.8 of user time a copy. A stalled disk may go on reading memory that has been reused, but its file is never finished.
- **Parity** costs 0.5 to 0.8 a copy. In a profile of two copies it was 4.6% of 15.3 ns, and all hashing 4.3%.
- **Streaming gained no processor time here**, which was a wrong guess: the benchmark's producer is a copy, which evicts little. What it
  does give is that a copy is sent while its piece is made. In whole jobs of 2^27 on the same loaded cores, medians of five were 1.47 and 2.60 s,
  each followed by 2.00 and 3.55 s with the piece held back until its end. The drift is larger than the gain.
- **A ring** could save 0.8 at most, and a copy that failed could not then start again elsewhere. So the writer holds the whole piece.
- **The yield** is meant to have the copies take each step on the core that made it. Both medians favour it, within wide ranges. In whole jobs it lost, and it is [gone](one-machine.md).

## First copies that left their node

Those jobs moved 14 wire bytes a sample where 9 were due. A count showed that 62% of first copies went to another node: on busy cores a node's own
writes took over twice the typical time, so it judged all its segments slow. Reads and twins already discounted that. Now a result's first copy leaves only
after a stall, or on the driver's advice. Five jobs of 2^26 then moved 9.2 to 9.9 bytes, against 10.2 to 17.0. Their times (0.9 to 1.8 s, against 0.6 to 1.3) showed
no gain on that machine. A disk that is slow but never stalls was not tried again.

## The roofline

A local copy needs one write to memory, two hashes, parity, a zeroed page and the kernel's copy, which is what its 4 to 5 ns are. A sent one costs about 15,
and in the profile AES-GCM was 24% of both copies, `memmove` 10% (the producer's, and four within and beneath TLS), and waking threads 14%.
The cipher is already AES-128-GCM, the quickest in Go, and TLS fixes records at 16 KiB. ChaCha20 was not tried, since Go's TLS 1.3 offers no choice, and this
kernel has no TLS. So the large saving left is not to send: a second copy that is computed costs 11 + 5.

## Three bytes a number: not kept

[Later it was built whole, and kept.](three-byte-results.md) "Try storing results at three bytes a number" packs each step as the sub-band series are packed, in place of the producer's copy.

| ns | One copy | Two copies |
|---|---|---|
| Four bytes | 5.6 (4.2-14.2) | 24.4 (19.7-30.2) |
| Three | 4.7 (3.9-5.8) | 15.2 (13.7-23.1) |

By its bytes it should save a quarter: about 1 ns of a local copy and 5 of two, and the runs don't rule that out. It also saves a quarter of the disk.
But where the wire is the limit the planner can compute the second copy, which leaves 2 ns of some 32. Against that, every stored result would
take the [error of packing](wire-precision.md) for good, most of it in weak samples beside a pulse, and every read would decode blocks, where today it
goes from the socket to its place. Only the writing half was built.

## Huffman codes for recorded samples: kept for slow links, then deleted

A recording that is packed on a few segments is read at the speed of its holders' links. Its 8-bit samples are noise, with 5.6 bits of entropy at
the generator's deviation of 12. `BenchmarkCodedRead`, one holder, both ends on 4 cores, two runs:

| | MB/s of samples | User ns for 8 bytes, both ends |
|---|---|---|
| Loopback limited to 144 MB/s by `tc`, plain | 143, 144 | 8.4, 10.3 |
| The same, coded | 203, 203 | 27.4, 24.8 |
| Unlimited, plain | 841, 1,327 | 6.6, 6.4 |
| Unlimited, coded | 529, 456 | 23.6, 22.9 |

So it wins 1.4 times where the link is the limit, for 2 ns a byte shared between the ends, which a holder of two cores can afford. It loses about half elsewhere.
A reader therefore asked for it only from another host, and only while its transfers had typically run under 100 MB/s. Samples that fill their range gain less.
On [separate machines](sub-bands-on-75-machines.md) it took 23% of the nodes' own processor time. Timed there against plain reads it was no better overall, even for a packed
recording, so it was deleted. A link that is slow and costs no processor time, as in this table, would still gain from it.
