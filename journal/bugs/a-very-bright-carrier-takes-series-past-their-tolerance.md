# A very bright carrier takes series past their tolerance

- **Found by.** A model's random jobs against the reference, while it mended the guards of stop bands.
- **How it showed.** Series beside a zapped carrier in float samples failed `verify`. The error was 0.0032 to 0.0060 at 3,000 times the noise's amplitude, 0.007 at 10,000 and 0.02 at 100,000, against a tolerance of 0.005.
- **Cause.** The filter's transforms are in float32, and their rounding goes by the carrier, which is then taken out. Levels are whole numbers, so a series' error goes as the root of that rounding. Tables were out too, by up to 0.05 in S/N.
- **Fix.** A stop band's filter, and that of a `--band` within a channel, run again in float64 where their input has 100,000 times the power of their quietest output. Searches of samples of over 8 bits filter by default, since dropping frames leaves the carrier in the filterbank.
  Where the filterbank gets such a carrier all the same, or too much leaks through a filter, the search fails with the remedy (`recipe/carriers.go`).
- **Cost.** Other jobs of wide samples pay one pass over a filter's output. The float64 transforms are scalar, and their speed was not measured.
- **Tests.** Those in `search/bright_carrier_test.go`, and `test_bright_carrier.py`. The case of a pulsed carrier passes without the fix too, so only the trial below showed that gain.

These are the errors of series, with 64 channels of complex floats, by the carrier's amplitude over the noise's. The tolerance is 0.005.

| The carrier | Before, at 3,000 | at 100,000 | After, at 3,000 | at 100,000 |
|---|---|---|---|---|
| steady, and listed | 0.0050 | 0.029 | 0.0001 | 0.0004 |
| on 30% of the time, with `--sk` | 0.0015 | 0.0084 | 0.0001 | 0.0001 |
| outside `--band` | 0.0038 | 0.013 | 0.0002 | within it |
| not left out | 0.0032 | see below | refused | refused |

## What failed

- **Running again only if the filter took most of the power.** `--sk` takes a pulsed carrier for impulses, so it passes the filter and is blanked afterwards. Its rounding stayed: 0.0084.
- **A short recording hides the error.** The carrier rings at the ends, and that dominates a series' norm: 0.0004 at 100,000 times, where a table was out by 0.02. The tests store the middle.
- **float64 is not enough at a stop band's edge.** The filter's finite length gave 0.0037 at 50,000 times, and 0.0067 at 100,000. Three tapers inside, 400,000 times gave 0.0007. The limits of the refusals come from these.
- **A carrier within `--band`** is rounded when the narrow samples are, before its stop band: 0.0042 at 1,300 times. It is refused from there on.
- **Looking only at live channels** missed the brightest carriers, whose power is so steady that their channel counts as dead.

## A carrier outside `--band` hid a burst

It rings into the band where a gap cuts it. At 3,000 times the noise, a burst that crossed a gap of 1 ms was not listed. Such breaks have guards, by the channel's power over the band's. The burst then has an S/N of 14, and 20 with no gap.
Jobs other than searches have no such guards.

## Left

The limits are measured on one kind of carrier, and are not proofs. A cell with a dropout is not refused for what lies outside `--band`, since a wild sample counts in its channel's power, and nor is one with no break.
