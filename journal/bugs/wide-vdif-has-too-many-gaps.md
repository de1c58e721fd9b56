# VDIF with many channels in a frame can have too many gaps

- **Found by.** A model tester who wrote none of the code (bug 260).
- **How it showed.** With a thread for each polarisation, 1,024 channels and 0.9% of frames lost, the ingest failed.
- **Cause.** A lost frame of one polarisation is a gap in every other stream, and a batch takes 16,384.
- **Fix.** Open, and not yet tried. Gaps need a stride, which changes a stored format. Shorter batches would not help a pipe.
- **Cost.** None yet.
- **Test.** `TestTheGapsOfWideVDIFFramesFitABatch`, which is expected to fail.
