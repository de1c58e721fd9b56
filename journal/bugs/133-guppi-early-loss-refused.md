# GUPPI that lost blocks early was refused

- **Found by.** A model tester that had written none of the code.
- **How it showed.** 64 blocks lost after the second, among 60 recorded, were called nearly all gap.
- **Cause.** The limit on gaps counted only the data before the gap. Pipes of DADA and VDIF did the same.
- **Fix.** `Recording.checkLost` serves every format, and counts all the input. A pipe is read ahead for that.
- **Cost.** A pipe may hold up to 1 GiB more after a long gap.
- **Test.** `TestALongGapNearTheStartIsJudgedByTheWholeRecording`.
