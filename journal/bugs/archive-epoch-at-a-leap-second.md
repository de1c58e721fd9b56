# PSRCHIVE could not load an archive with an epoch just before a leap second

- **Found by.** A model tester that had written none of the code.
- **How it showed.** A fold by `--par` exported without error, and `pam` refused the file.
- **Cause.** The first predictor ends 0.09 s before midnight. A job allows a second of slack, and PSRCHIVE none. An epoch within the leap second had the same fault, and with a constant period was written a second early.
- **Fix.** An epoch moves by whole turns until it is within its block and outside the leap second. That is done at export, so it serves stored profiles too. Ending the predictor later would not have.
- **Cost.** Such an epoch is up to a second and a turn and a half from its sub-integration's middle.
- **Test.** `TestNoEpochLiesInALeapSecondOrBetweenPredictors`.
