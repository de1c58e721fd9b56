# Every result recorded the first DM's `left_out`

Found by a model tester that had written none of the code.

**How it showed.** A result that had lost 34% recorded 3.4%.

**Cause.** Where frames are dropped, a blank costs its sweep, and the survey tallied only the first result's.

**Fix.** It tallies each result's. Each record, each of a job's `results` and each SQL row has its own share.

**Cost.** 16 bytes more in a survey's proof for each further DM. `verify` does not check `left_out`, which is a report and not a part of the samples or weights.

**Test.** `TestEachResultReportsItsOwnShare`, in `dsp/zap`.
