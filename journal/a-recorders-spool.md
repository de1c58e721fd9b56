# A recorder's spool

This is the first design. [The second](the-spool-rebuilt.md) replaced its states, its deleting and its `splice`.

A pipe was read only as fast as the cluster took it. An outage blocked the recorder, after two minutes the command quit with up to 256 MiB in memory,
and a scan that began in an outage stored nothing.

| Design | Verdict |
|---|---|
| Keep the raw pipe until the version closes. | Resuming is trivial, but a calm scan fills the disk, and a long one deadlocks. Not built. |
| Spool parsed batches. | Needs no change to the readers. But a kill loses what the reader holds (a batch, 8 MiB of VDIF, two GUPPI blocks), a fault of format needs a second, raw spool, and the client must know the batch size before any node answers. Not built. |
| Spool raw bytes, delete what is acknowledged, and resume the reader in mid-stream. | Taken. Each format has a small mark (`format/mark.go`). `splice` moves the bytes, so after a kill each is in the pipe or the spool. |

The same path serves a retry and a rerun: open the pipe's first bytes, skip to the mark, and send the mark's own batch again, so that the cluster checks the place.
A resumed ingest asks with `last = -1`, which can open nothing, so a dropped version stays dropped. Nodes needed no change.

## Measured

512 MiB of DADA through `cat`, with three nodes of f4416be1, the command and `cat` on three cores of a busy machine, alternately:

| | Wall, s | The pipeline's processor time, s |
|---|---|---|
| Before | 1.53, 1.23, 1.25, 1.33, 1.44 | 1.02 to 1.15 |
| With the spool | 1.25, 1.45, 1.19, 1.23, 1.30 | 1.23 to 1.31 |

Nine more runs of each, under a varying load, took 0.94 to 5.05 s before and 1.12 to 3.08 s with the spool, with medians of 2.02 and 1.96. The best runs suggest that
where the cores are the limit, the spool costs a tenth to a fifth. It has not been timed on a quiet machine.

The added time is the kernel's, for the page cache. A spool on a disk of 24 MiB allows one batch at a time, and 191 MiB took 1.5 s. With that disk full, through memory, it took 0.7 s.

25 pipes were killed at random, and so was each first rerun. Every version had the checksum of exactly the bytes that had left its pipe.

Every node was stopped for 150 s, under one recorder of 3 MB/s and before another of 5 MB/s began. No write of 1 MiB took over 33 ms, and both versions had the right checksum.

## A faster pipe

Reading 8-bit DADA of two polarisations takes about as long to search for headers as to rearrange. Sharing both among goroutines gave 0.78, 0.92 and 1.46 GB/s for the reader alone,
against 1.13, 1.25 and 1.28, on three cores that others were using. Whole ingests showed no gain, so it was not taken. It deserves a quiet machine.

## States that stranded samples

At first a spool could only resume its own open version, and any new pipe of its name sent it and closed that.

| State | At first | Now |
|---|---|---|
| The version was closed. | Nothing stored the rest, and the error advised a drop. | The saved batches are compared, and the rest is appended. |
| It was dropped, or closed with gaps. | The same. | The spool's directory is an input, stored from its mark on under any name. This replaced the advice to `cat` the parts, which was wrong for a trimmed spool and lost an append's privacy. |
| The pipe is played again. | The old spool closed the version short, and the new pipe was refused. | The first MiB decides that it takes over the version, and all of the bytes decide that the old spool may go. |
| The recorder lost power. | Zeros were stored as samples. An empty record hid the spool, and the header was never synced. | The lock file has the boot's ID. A spool of another boot that was never synced is searched for pages that end in zeros. |

Refusing a replay, as 0.4.0 did, was as safe, but left a second spool whose remedy closed the first one short. Deleting the old spool as soon as it has been matched would swap synced bytes for unsynced ones,
so both stay until the command ends, and after a second kill the longer is sent. Searching every spool for zeros would refuse, after a mere kill, those of recorders that write zeros for lost packets.

## Left out

- Marking a power cut's zeros as gaps. Each format would have to turn bytes into samples.
- Checksums in the spool. They need the bytes in user memory, which gives up the atomic move.
- Syncing the parts while the command runs. A calm pipe's bytes are deleted before they reach the disk.
