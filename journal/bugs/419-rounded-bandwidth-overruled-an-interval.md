# A rounded bandwidth overruled an exact interval

- **Found by** a model tester who wrote none of the code.
- **How it showed.** `BW 62` with `TSAMP 0.016` was stored at 62 MHz, which is 29 s an hour out.
- **Cause.** A whole number of MHz was believed whenever the interval could be its rounding.
- **Fix.** If the bandwidth could also be the interval's rate, rounded or cut, the header is refused. The exceptions go by the numbers' odd parts: a short interval yields to a bandwidth that is four times rounder, as `0.0156` does to 64, and a longer one yields unless it is four times rounder itself.
- **Cost.** Such a header needs `--sample-rate`, even if its bandwidth was the exact one.
- **Test.** `TestAWholeBandwidthDoesNotOverruleAnIntervalThatMayBeExact`.
