# A rough response, or an echo in a part of the band, shifted the level beside gaps

- **Found by** a model tester who wrote none of the code.
- **How it showed.** A mask of single bins, with a quarter of the time lost, gave 0.925 of the level. A ripple in a sixteenth of the band left that channel 14% low beside gaps.
- **Cause.** The even floor of a response's energy was dropped, and echoes were shares of a whole stream.
- **Fix for echoes.** The driver also measures each real stream in tapered parts as wide as a fine channel, or a 64th for voltages. What an octave of delay has in any part, beyond the whole stream's, is a further echo.
- **Fix for the floor.** It is refused. A job that detects beside gaps may have 1%, since a value with little weight takes in the power that the floor puts in the gap. Voltages may be dimmed by 0.2%, which is the floor times the share lost.
- **Not taken.** Scaling every weight by 1 - floor x lost mends the mean, but not a value that is partly in a gap. Stored gaps can't express it for voltages, and fill and impulses are known only once the job has run.
- **Cost.** Measuring a response takes about three times as long. A measured bandpass with noise in each bin must be smoothed, or go by way of voltages.
- **Tests.** `TestNoiseFoldsFlatThroughAnEchoInAPartOfTheBand` and `TestAMaskOfSingleBinsIsRefusedWhereGapsWouldShiftTheLevel`, which replaces one that was expected to fail.
