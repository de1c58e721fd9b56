# Dumps

## The problem

Two copies of 40 TB a week fill 300 disks within a year, and the only way out was `export`. A 2-bit recording with one file lost left at 16 times its size, and
came back with another checksum, no gaps and none of its own header. A result could not come back as a result at all.

## What was chosen, and what was not

**The dump is the stored pieces.** A version's checksum binds each row to its box, so only the same boxes give the same checksum. That ruled out the simplest design,
a `load` that is an ingest of decoded batches: it cuts other boxes, and has no place for stripes, packed rows or weights.

**Parts are named by byte offset.** The client fetches parts from all nodes in parallel. Numbering pieces fails when a `redistribute` cuts them by stream in mid-dump.
Naming them by box costs a search through all the pieces of a striped result for each. A move keeps the order of the bytes, and the manifest's totals find an offset in
a few pages. A dump piped into a load, with a move by stream and then a node killed after the first 100 MiB, gave the right checksum.

**One stream through one node was not built.** It would have made the clients trivial, but that node's reboot would end a dump of hours. Instead the nodes make and
check everything but the framing, which has CRC-32 because Python's library has that and no XXH3.

**A load has no version until it ends.** An open ingest would have brought repair and resuming with it, but a damaged dump would then leave a prefix behind, and a prefix of stripes means nothing.
So a load is a writer like a job. Its pieces go in the catalog and are folded into pages, and the last step reads those back a thousand at a time and
replaces any copy that was lost meanwhile. Having the client carry the list would have meant trusting it with the names of files.
The price is that an interrupted load starts again, and that two nodes lost during one can fail it.

**A dump's head is not trusted.** Carrying on its lineage would let anyone write a head that names another's recording, and then `set` that public. A loaded signal therefore begins its own.
It takes the dump's embargo, or the original's if that has been tightened. A result's embargoes are read afresh from the signals that it names, and kept under a made-up name if those have gone.

## Measured

1 GiB, four local nodes, a busy machine; seconds for each of five turns.

| | Times | Processor seconds, median |
|---|---|---|
| `ingest` | 1.9 to 2.7 | 3.4 |
| `load` | 1.5 to 1.9 | 1.7 |
| `export` | 1.1 to 1.7 | 2.4 |
| `dump` to a pipe that is thrown away | 0.6 to 1.1 | 1.2 |
| `dump` to a file, a part of 8 MiB to each write | 3.4 to 4.4 | 5.9 |
| the same in aligned writes of 4 MiB (six runs) | 2.9 to 4.9 | 4.8 |
| the same in writes of 1 MiB, as `export` makes | 1.2 to 1.4 | 1.8 |

The first guess was that the lines put the writes at odd offsets. Aligning them gained next to nothing. The time was the kernel's, and vanished if `dd` had just written and deleted a file in
blocks of 4 MiB. That suggests that long writes take huge pages, which this virtual machine must first get from its host; it was not traced further.

Python's dump took 4.8 s with eight threads receiving at once, and 2.7 s with one at a time. The client's memory for 512 MiB and for 1 GiB was 172 and 175 MiB in a dump, and 222 and 317 MiB in a load, whose bound is 256 MiB of samples.
Nothing was measured on separate machines, where a load's order may cost more: it fills one run, and so one node, at a time.
