# tempo2 read an EQUAD line as a spin

- **Found by** a model tester who wrote none of the code.
- **How it showed.** A SQL fold, whose predictor the user had made from the file as it stood, had no pulse.
- **Cause.** tempo2 takes any name with `QUAD`, `WAVE` or `IFUNC` for a series, and then reads the following words as parameters. We listed no edit for such a line.
- **Fix.** Those lines need a `#`. And since the list of misreadings has no end, a predictor must spin as its ephemeris can at that date, within 0.5%.
- **Cost.** None.
- **Tests.** Three cases of `TestOtherProgramsEphemeridesAreRewrittenForTempo2`, and `TestAPredictorMustSpinAsItsEphemerisCan`.
