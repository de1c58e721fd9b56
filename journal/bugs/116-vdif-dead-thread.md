# A VDIF thread of invalid frames vanished

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Eight sub-bands became seven, each 2 MHz out, with no gap and no note.
- **Cause.** Threads were counted from valid frames only, and nothing checked their number against the band.
- **Fix.** Invalid and filled frames that keep their headers name their thread, and at the ends their time. The band's width over a
  channel's must fit the threads, and may show that one fills a hole among the ids. Otherwise a hole, room for more threads, or a thread's
  worth of unnumbered lost frames is refused, and `--threads` can name a thread that has no frames.
- **Cost.** Threads whose ids are not consecutive need `--bw` or `--threads`. A recording that begins with invalid frames starts earlier
  than before, with a gap. A thread at the band's edge that left nothing at all in the file cannot be noticed without `--bw`.
- **Test.** `TestAVDIFThreadThatIsLostIsAGap`, `TestALostVDIFPolarisationDoesNotVanish`.
- **What was tried.** The count of unnumbered frames at first refused a sound pipe with heavy loss, since one chunk was in the tally and not yet
  in the span (`TestHeavyLossOnAPipeIsNotTakenForALostThread`). A counted rate gave way to a higher one that `--bw` implied. With three threads of four that is 4/3 too high, so it no
  longer gives way where whole threads would explain the difference.
