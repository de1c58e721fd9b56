# Values in an inherited gap raised the power

- **Found** by a model tester who wrote none of the code.
- **How it showed.** An array that was `like` a recording with gaps folded 26% too high, if it was first dedispersed to voltages.
- **Cause.** An inherited gap keeps its values. A job that detects set them to zero, but one that made voltages swept them out of the gap's reach.
- **Fix.** A dedispersion of a recording reads all its gaps as zeros.
- **Cost.** Such a job looks up the gaps of each read, and keeps no digests for the next.
- **Tests.** `TestValuesInAnInheritedGapDoNotOutliveADedispersion`.
