# VDIF with many channels in a frame had too many gaps

- **Found by.** A model tester who wrote none of the code (bug 260).
- **How it showed.** With a thread for each polarisation, 1,024 channels and 0.9% of frames lost, the ingest failed.
- **Cause.** A lost frame of one polarisation was a gap in every other stream, and a batch takes 16,384.
- **Fix.** A gap can be alternate: in every other one of its streams. Its box still holds all of it, so whatever widens a gap to whole channels needed no change.
  Voltages inherit such a gap as one. Listings spread it into a gap for each stream unless the caller asks, so no earlier client meets one.
  A repeated batch is compared by the samples that its gaps cover, which also replaces the second list that was kept for 0.3.0's overlapping gaps.
- **Paths not taken.** Shorter batches would pass the tester's file, but not a pipe, nor a fifth of the frames lost, and 60 GB would have 300 million gaps.
  Spreading the gaps as they are read would store them, and then exhaust the nodes of any job.
- **Cost.** The migration `alternate-gaps`, which rewrites nothing. Earlier releases refuse a dump or `.npy` that has such a gap. Go's `GapReader` returns them.
- **Tests.** `TestTheGapsOfWideVDIFFramesFitABatch`, which had been expected to fail, `TestAnAlternateGapIsOnlyEverInItsOwnPolarisation`, and `test_lost_frames.py`.
- **What a tester found in the fix.** One frame with a validity mask made every lost frame 64 gaps, so the bug stood there; the Python test's file now has one. And `plot` went through all the gaps for each stream of each read, and took over a minute for 64 MiB. It now takes only those near the read. That has no test but the tester's script, since tests assert no speeds.
