# Testing the fixes of folds and searches

A model tester who wrote none of definition 5 ran each job by definitions 4 and 5, and judged it by the noise's statistics or the delay law.

## Found

| What | Outcome |
|---|---|
| SQL's `power()` and `stats()` gave a 2-bit burst of 9 times the noise's power as 1.95 times. | Fixed. They follow the power, as plots do. `samples()` keeps the recorded values. |
| If a 2-bit `.npy` had any gap, zeros that a user wrote elsewhere were stored as the lowest level, which is a bright one. | Refused, as other changed values were. |
| A fold could lose most of its weight with nothing said: 61% in one channel at DM 10, which definition 4 lost too. | A job warns from a tenth on. Each task's proof has its weight before and after clearing. |
| Beside a carrier outside `--band`, a listed time was widened for its ringing and then guarded again. A burst across it fell from an S/N of 36 to 30, or 24.5 beside a brighter carrier. | The guard counts from the time as listed: 35 and 30. Without any guard, the brighter one cost a distant burst 7%, so that stays. |
| Floats that fill under half of a channel, with the rest 80 dB down, were refused as a carrier, and told to zap their signal. | The refusal stays, since the empty channels hold rounding. It names `--band`, which works. |
| `--dm 0:100:50 --reference 1e9` kept 19% of a dump and lost its burst, silently. | It warned, and is [now refused](bugs/far-reference-cut-a-range.md). One axis for all of the times would need results that are padded beyond their input, with gaps there. That was not built. |
| A real response with echoes 700 samples away left a dip of 15% beside gaps that recur. | A known issue. Weights would need the response's spread in time, which is measured only for complex ones. [Their way does harm](bugs/real-echoes-dim-a-gaps-edges.md). |

## Held

- **Gaps that recur,** of 100 and 6,000 samples in 16,384, with `--band`, `--rm`, `--zap-band`, `--zap-time`, `--sk` and a far reference: no value was over 4.6 deviations out, against 15.6.
- **Lost packets,** 3 to 200 in 2^22 samples. Folds kept over 97% of their weight, and a pulsar all of its fluence. Unaveraged filterbanks of 4,096 channels at a low DM kept 99%, 97% and 76%, where definition 4 had sums up to 23 deviations out.
- **Far references** of 1e9, 1,000 and 1,500 MHz kept a burst's time to a sample, with `pad`, `--from`, `--duration`, `--band`, lists, second dedispersions and in SQL. Folds kept their phase, and PSRCHIVE's arrival times from `--par` agreed to 8 ns at the same frequency.
- **2-bit copies** were exact when sliced, appended, interrupted and resumed, and through `.npy` at odd lengths. An array that Python can't trace, such as `x.copy()` or `np.load`'s, still becomes floats at the fixed levels.
- **Eleven results of f4416be1** passed `verify`, `remake`, dump and load.
- **Searches** gave definition 4's S/N for 24 bright, wide and narrow bursts, for a drifting one among trains, and with `--band` on real samples beside carriers. Slopes of up to 120 dB were not refused.
  A burst with no noise at all is refused if it is narrow in band, or searched with `--band`.

## Processor seconds of a search

These are for 2^24 samples of two polarisations and 301 trials, in three alternating runs on three busy cores.

| Samples | Options | f4416be1 | Definition 5 |
|---|---|---|---|
| 8 bits | | 0.98 to 1.13 | 0.96 to 0.99 |
| 8 bits | `--zap-band` | 0.89 to 1.06 | 0.95 to 1.25 |
| 8 bits | `--sk` | 0.97 to 1.11 | 1.02 to 1.16 |
| 16 bits | | 1.48 to 1.57 | 1.53 to 1.67 |
| 16 bits | `--zap-band`, which filters | 1.25 to 1.55 | 1.70 to 2.02 |
| 16 bits | `--sk` | 1.44 to 1.70 | 1.55 to 1.83 |
