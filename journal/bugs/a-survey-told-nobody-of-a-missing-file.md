# A survey told nobody of a missing file

- **Found by.** A model tester who wrote none of the code (bugs 185 and 189).
- **How it showed.** `info` saw that a copy had vanished, but status stayed clear, `maintain` called the last holder safe to stop, and a listing overstated `survives`.
- **Cause.** Only reads reported damage.
- **Fix.** A node that is asked for a file which its index lists, and its disk lacks, reports that as a read would.
- **Cost.** A look in the index for each file that a survey misses. A file that nobody has asked for is still found only by the scrubber or the census.
- **What else was weighed.** Reporting every miss would flood the mender, since surveys also look where files never were.
- **Test.** `TestAFileThatAnySurveyMissesIsShownAndMended`.
