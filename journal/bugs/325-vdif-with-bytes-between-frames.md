# VDIF with bytes between its frames lost sound frames

- **Found by** a model tester (bug 325). With packets' serial numbers, slight disorder cost 35% of the frames. From a Mark6, most blocks lost their last frame.
- **Cause.** Bytes after a frame may be a recorder's, or what is left of a frame that was torn along with this one. The only evidence that we took was that the next frame in the file was the next in time.
- **Fix.** The first 2 MiB of each input show its habits (`vdif_spacing.go`). Bytes after a frame are the recorder's if as many follow a quarter of the frames, or a neighbour,
  or if they look like those before the first frame, or like others of their length. Each frame is judged by a look at the next two, so time is linear.
- **More of the kind.** A frame that lost up to 8 bytes before a serial number was taken for whole. With three threads, so was one torn along with the next thread's.
  A capture with packet headers of another length than 8 was not known for VDIF. One that began in the second whose number is a frame's length over 8 was refused.

| Option | Result |
|---|---|
| Take any few bytes for a recorder's | Rejected. Losing two pages of 4 KiB from frames of 8,224 bytes leaves just 32. |
| Know a Mark6 by its magic number | Not needed. Its first block's header lies before the first frame, and the later ones look like it. That serves other recorders too. |
| Take a length that recurs at even intervals | Rejected. A Mark6's blocks are 10 MB, so few fit in any window, and a fault can be regular too. |
| Learn from every run of bytes between two headers | Failed a test: with every other frame filled, the fill became a habit, and a lost polarisation went unseen. |
| Find the next frame by its mark alone, when telling the format | Failed 1 of 800 random captures: zeros in a packet's header, with the start of the frame's, passed for the header of a longer frame. |

**Cost.** None that `BenchmarkRead` shows: in three runs each, 2-bit frames were read at 2,141 to 2,584 MB/s before, and 2,365 to 2,675 after.

**Limits.** A tear that leaves exactly the usual spacing can't be seen, as in a file with none. [Testing](../testing-the-fixes-of-ephemerides-and-formats.md) closed the other cases.

**Tests.** `TestVDIFPacketsKeepEverySoundFrameAndNoTornOne`, `TestVDIFBlocksScatteredOverFilesKeepEverySoundFrame` and `TestASerialNumberDoesNotMakeAFramesSecondItsLength`.
