# A wild sample rang through a search's filters

- **Found** by a model tester who wrote none of the code.
- **How it showed.** With one float of 1e10 times the noise, and `--zap-band` or a `--band` within a channel, `verify` failed: a series was out by 0.5 to 1.75, and a table by 2.6 in S/N.
- **Cause.** The sample is a dropout, and so a gap, but gaps are cleared after those filters. By then they had spread it, and float32's rounding of it, over a whole transform.
- **Fix.** In floats, a search's dropouts are zeros before either filter.
- **Cost.** With a `--band` within a channel, a task waits for the survey of one more transform on each side.
- **Test.** `TestAWildSampleDoesNotRingThroughAFilter`.

## `verify` sought dropouts at the wrong times after `--from`

That test still failed with `--from`, and no filter. The reference took a stretch's sample numbers for the recording's, so it denied a sound search of any stretch with dropouts. It now adds the stretch's start.
`TestASearchOfAStretchWithDropoutsVerifies` fails without that.
