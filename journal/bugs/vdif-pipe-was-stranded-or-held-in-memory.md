# A VDIF pipe was stranded, or held in memory

- **Found by.** A model tester who wrote none of the code, in the rebuilt spool.
- **How it showed.** Three misnumbered frames, or rot in the first frame, left a version that nothing could finish. After its clock stepped back, the command held 1.2 GB, and succeeded.
- **Cause.** More than two such frames meant a wrong rate, the start was worked out afresh from the head, and late chunks were kept without limit.
- **Fix.** Misnumbered frames are left out unless they fill the first second or come in each. The record keeps the start. Eight late chunks in a row, or frames of another shape, break the pipe there.
- **Tests.** `TestAVDIFPipeKeepsItsStartThoughItsFirstFramesAreLost`, `TestASpooledPipeKeepsWhatComesAfterItsClockStepsBack`, `TestASpooledVDIFPipeBreaksWhereItsFramesChangeTheirLength`, `TestMisnumberedFramesAreLeftOutUnlessTheyShowAWrongRate`.
