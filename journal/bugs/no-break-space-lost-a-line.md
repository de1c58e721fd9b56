# A no-break space lost a line of an ephemeris

- **Found** by a model tester who wrote none of the code (bug 231).
- **How it showed.** With one after `A1`, the pulse kept 10% of its height.
- **Cause.** The checks split at any space, and tempo2 only at ASCII's.
- **Fix.** tempo2 gets plain spaces, and the text that it gets is checked again. With `--predictor` such a file is refused.
- **Cost.** None.
- **Tests.** A case of `TestOtherProgramsEphemeridesAreRewrittenForTempo2`.
