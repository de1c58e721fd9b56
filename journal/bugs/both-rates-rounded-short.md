# A bandwidth and an interval that were both rounded short gave a wrong rate

**Found by** a model tester that had written none of the code, in trying to break [the choice of the exact rate](118-rate-from-rounded-bandwidth.md).

**How it showed.** `BW 3.3438` with `TSAMP 0.2991` was accepted, and was out by 54 ms an hour.

**Cause.** The check for a nearby clock rate passed over numbers of under six digits.

**Fix.** It applies to those too, if the clock's rate fits both numbers. The file is then refused, with that rate.

**Cost.** An exact bandwidth that is no round clock's, beside a short interval, may need `--sample-rate`. **Test.** `TestRoundingNeverGivesAWrongRate`, with two more formats.
