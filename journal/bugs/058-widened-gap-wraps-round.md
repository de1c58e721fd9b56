# A widened gap wrapped round

Found by a model tester that had written none of the code.

**How it showed.** A filterbank with wrapped edges had 0, and then 3.3 times the noise, in its first samples. `verify` rejected the committed result.

**Cause.** A second dedispersion widened a gap that was not swept beyond the result's end. The next lap then lowered weights by it, though nothing was blanked there.

**Fix.** `Meta.Counted` is the one rule: only a swept gap lies beyond an end, and only dedispersed voltages or power have one. It is applied where a job stores gaps, and where any are read, which mends the voltages that are stored, and gaps that an ingest or a dump wrongly calls swept.

**Cost.** None. Filterbanks and profiles that were made from such voltages must be made again.

**Test.** `TestNoiseStaysLevelThroughAnyChain` in `dsp/method`, and `TestOnlyASweptGapOfDedispersedVoltagesCountsBeyondAnEnd` in `base/signal`.
