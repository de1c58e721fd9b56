# A bandwidth and an interval that were both rounded gave a wrong rate for narrow channels

- **Found by.** A model tester that had written none of the code. It is what was left of [the choice of the exact rate](118-rate-from-rounded-bandwidth.md).
- **How it showed.** `BW 0.045776` with `TSAMP 21.8453`, from 187.5 MHz over 4096, was accepted with no note. A file from an hour in started 5.5 ms early.
- **Cause.** The better number was taken as exact unless a three-digit clock, over a power of two up to 4096, fitted both.
- **Fix.** Divisors go up to 2^20, for a clock that is at least as round as the number. And where no clock fits, as with other divisors, a number of five or more
  irregular digits is taken for rounded, unless either is good to 1e-9. Such a file is refused.
- **Measured.** 15 clocks over powers of two up to 65,536, in 64 pairs of precisions: of 16,320 headers 437 were wrong by over 1e-9, and then 3, with no more exact ones refused.
  With a further divisor of 3 or 7, of 32,632 it was 5,301, and then 96. That was before the rule let through long numbers with many factors of 2 and 5, which it had wrongly refused, as in `BW 84.4296875`.
- **What remains.** A rounding that is itself a round number can't be told from an exact one: `BW 0.009570` with `TSAMP 104.49` may well be 9570 Hz.
- **Cost.** An exact bandwidth of irregular digits, such as 12.3457, beside a short interval, needs `--sample-rate`. In the same sweep that was 60% of six-digit bandwidths, up from 17%.
- **Tests.** `TestRoundingNeverGivesAWrongRate`, with another clock and greater divisors, and new cases of `TestTheExactOneOfAnIntervalAndABandwidthGivesTheRate`.
