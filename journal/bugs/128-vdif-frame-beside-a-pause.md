# A good VDIF frame beside a pause was dropped

- **Found by.** A model tester that had written none of the code.
- **How it showed.** At 2 places in 130, the frame next to a pause of 12 s read as zero.
- **Cause.** Frames were judged within chunks of 1 MiB, so one at a chunk's edge had only its neighbour across the pause.
- **Fix.** A scan only lists the lone frames. They are judged afterwards, with the neighbouring chunks and the other files' ends. One
  between two pauses is kept if it is in order. Misdated frames get a note of their own, and are found among large frames too.
- **Cost.** A pipe holds one more chunk. The very first or last frame is still left out beside a pause of over 10 minutes or 64 MiB, since
  it looks just like a stale frame.
- **Test.** `TestAVDIFFrameBesideAPauseIsKeptWhereverItLies`, `TestAMisdatedVDIFFrameIsLeftOutWhereverItLies`.
