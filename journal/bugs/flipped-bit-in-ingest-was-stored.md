# A bit that flipped during an ingest was stored

- **Found by.** A model tester who wrote none of the code (bug 333).
- **How it showed.** A bit was changed in a node's memory while it received a batch. Both copies had it, and `check` passed.
- **Cause.** TLS guards the wire, and pages' checksums the disk. Nothing guarded the memory between, since every checksum was first taken there.
- **Fix.** The client takes a CRC-32 of a batch as soon as it has read it, and another of its line, which has the gaps. Each disk sums every chunk after writing it, and finishes the file only if the total is the client's. Summing last is what matters: a match then shows that the data was right when the pages' checksums, the parity and the piece's sum were taken. Appends, weights, loads and restored rows all go that way.
- **Options.**
  - A check on arrival leaves the batch unguarded for most of its stay, and on the second node.
  - The rows' own xxh3 sums would cost no more passes in the first node, but Python has no xxh3. CRC-32 is in both standard libraries, and finds every single flip.
  - A field in the batch's line would not cover the line, and earlier nodes would refuse it. They ignore the query.
- **A batch that is split by stream** gets a checksum for each part, after which the whole is checked. One that comes with none gets them too, so it is guarded from the first node on.
- **Whose fault.** When a disk refuses, the first node checks its own buffer, so that it does not shun every disk in turn. When a node refuses, the client checks its own. Go then reads a file's batch again. A pipe, a load and Python fail with the cause, since nothing shows what the samples were.
- **Tests.** `store/checksum_test.go`, `segment/checked_test.go`, `client/checksum_test.go` and `test_checksums.py` each flip a bit at another place.

## Cost

Three nodes and the client shared three cores of a busy machine, with disks in memory, which is the worst case. These are the seconds of five alternating runs: the median, and the range.

| Ingest | f4416be1 | With checksums |
|---|---|---|
| The command, 1 GiB by block | 2.41 (2.26 to 2.93) | 2.51 (2.29 to 2.94) |
| The command, 1 GiB by stream | 2.57 (2.35 to 2.71) | 2.58 (2.46 to 2.72) |
| Python, 512 MiB | 0.93 (0.87 to 0.97) | 1.04 (1.00 to 1.32) |

The command's cost is within the noise. Python's is not: its zlib sums 1.4 GB/s a core, though in each of its sending threads at once. A sum of words in numpy would be quicker, but two flips can cancel in that.
