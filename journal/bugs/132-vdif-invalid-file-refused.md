# One VDIF file of invalid frames got its series refused

- **Found by.** A model tester that had written none of the code.
- **How it showed.** The series was called different recordings, though the same bytes joined by `cat` gave a gap.
- **Cause.** Each file had to have a valid frame.
- **Fix.** A file needs only frames of the recording's length, or fill. Invalid frames that adjoin the start or the end are a gap too, if
  they keep their times.
- **Cost.** None.
- **Test.** `TestLostVDIFFramesAreAGapInAnyFileOfASeries`.
