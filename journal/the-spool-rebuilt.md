# The spool, rebuilt

Testers found 26 bugs in [the first spool](a-recorders-spool.md), and several lost a scan in plain use with success. Three files each inferred a spool's state
from six fields, and three places deleted its bytes. So it was rebuilt round six invariants.

| Invariant | Where it is held |
|---|---|
| A pipe is read to its end, or until the spool is full. | `intake/take.go` waits for no disk for over 2 s. `ingest_slip.go` spools after a slip. A broken assertion or a reader's panic parks the spool. |
| One function deletes, and only what is accounted for. | `release` sets aside what was left out, saves the record, and then deletes. `deletePart` asserts it. |
| Missing or damaged bytes become gaps. | `intake/read.go` returns them as lost, and each format makes gaps of them. |
| Scans of a name are stored in order, and no two commands wait for each other. | `spool_queue.go` has one total order, and a command waits only for what comes before all that it holds. |
| A spool is never stored more openly than its scan. | `salvage.go` looks the signal up by its ID. |
| Nothing is trimmed or sent behind a restore's hole. | `confirm` and `rejoin`, in `spool_pass.go`. |

`spool_state.go` is the one pure function from a record and an event to the next record and an action.

## Taking the pipe

| Design | Verdict |
|---|---|
| Read into memory, and write from another goroutine. | A kill loses what was read and not yet written. Not built. |
| Keep `splice`, and read each part back to sum it. | A kill loses nothing, but `splice` holds the pipe's lock while the disk stalls, and the sum is of what the page cache has. Not built. |
| Copy with `tee`, write from another goroutine, and only then take the bytes out of the pipe. | Taken. If the write takes over 2 s, they are taken anyway. |

A checksum covers at most 4 KiB, within one block of the file, and is written before its bytes. So a write that a kill cuts short leaves no byte without one.
The checksums are new files, and the record's `format` stays 1. A spool with none is release 0.5.0's, and is judged by its boot's ID and its zeros, as it was.

512 MiB through `cat`, with three nodes, the command and `cat` on four cores of a busy machine, alternately, five times each:

| | Wall, s | The pipeline's processor time, s |
|---|---|---|
| DADA, 0.5.0 | 2.32, 2.04, 1.91, 1.99, 1.69 | 2.08 to 2.55 |
| DADA, now | 2.31, 2.39, 2.09, 2.06, 2.23 | 2.59 to 3.04 |
| VDIF, 0.5.0 | 1.96, 1.88, 1.89, 1.80, 2.04 | 2.28 to 2.61 |
| VDIF, now | 2.10, 2.03, 2.11, 2.34, 2.44 | 2.67 to 2.99 |

By the medians a calm pipe takes 12% longer, and 16% to 25% more of the recorder's processor. Each byte is copied once more, and summed.

## Faults of format

Each reader could have been taught to end its recording in mid-batch. Instead it only names the byte at which the pipe breaks. The record saves that, and the pass
is run again on a pipe that ends there, by the code that ends any pipe. The rest is then a recording of its own in the same spool, which begins at that byte.

Bytes that are left out are copied beside the spool, and not kept as whole parts, since late frames are routine. A part that is damaged or wholly left out gets a second name, which needs no room.
If only memory has such bytes and no disk takes them, they are given up with a note, since the scan must go on.

## Order

A directory's name was already a time, so it became the number, and needed no new file. It is now taken at the first byte, and is raised if the clock has stepped back.
A spool with an open version goes before all others, or an earlier one would wait at the cluster for a version that waits behind it.

An append could wait for ever for another recorder's open version. But a recorder's loop waits for the command, so later scans would not be recorded at all. It leaves after a minute
without progress, unless it has bytes only in memory, and its spool keeps its place.

## Verdicts on two suspicions

- **A rerun that differs after its first MiB** could add its batches to the old version, since they were sent before any was compared. It now compares each byte with the old spool,
  and each batch with the version's checksum, before it sends a later one. `TestASpoolOfSeveralBatches` has both cases, and `TestPipedScansKeepTheirOrder/though_they_begin_alike` an undated append.
- **A recorder's clock that steps back** did reorder spools, whose names are its time. `TestSpoolsAreInTheOrderOfTheirFirstBytesWhateverTheClockSays` now holds them.
  A step in the samples' own times left out all that followed, with success. The pipe now breaks there, and keeps the rest.

## What can't be told

- A time that is too high in a pipe's last file, block or frames looks like a loss before it. So does a frame that is misdated onto one that was lost.
- A misdated run of over 8 MiB, of over 3 to 8 GUPPI blocks, or of a DADA file of over 1 GiB, is stored at its false time. The pipe then breaks where the time comes back, and the command fails.
- A repeat of that length looks like a clock that has stepped back. So it breaks the pipe too, where 0.5.0 passed over it.
- A last DADA header that a power cut has made zeros, in a pipe with no `FILE_SIZE`, looks like lost samples. Refusing every such spool would strand each single file that has a hole.
- Scans that have no directory are ordered by locks of the kernel, so only on Linux, and only if they share their credentials' directory.
