# A coarse interval chose the wrong oversampling

- **Found by.** A model, in a sweep of made-up headers.
- **How it showed.** `BW 1750` with `OS_FACTOR 32/27` and `TSAMP 0.0005` was read as 2 GHz, 3.6% low. `BW 750` with `TSAMP 0.001` was 33% high.
- **Cause.** A one-digit interval was taken for exact. When it did not fit the header's own factor, the usual ones were tried, and one fitted by chance.
- **Fix.** If an interval of three decimals or more could be a rounding for two factors, only the header's own is tried. So these files are refused until `--sample-rate` is given.
- **Measured.** Of 648,000 headers (20 clocks, 16 divisors, 5 counts of channels, 5 oversamplings, 81 pairs of precisions), those over 1% out fell from 2,880 to 90.
  No accepted header changed its rate.
- **Cost.** 900 that were read rightly are refused. All have oversampling that no key states, and an interval of one or two digits.
- **What is left.** The 90 are such as `BW 1000` with `TSAMP 0.001` and unstated oversampling. Another 2,712 are out by 2.5e-4 or less, such as `BW 0.427` with `TSAMP 1.755` and `OS_FACTOR 4/3`.
  In those looked at, one number taken as exact gives the other to its last digit, so an exact header reads the same. [A later rule](139-guessed-descriptions.md) refuses most of those.
- **Wrong guess.** The first rule took in every short interval, and would have refused `BW 0.75` with `TSAMP 1`.
- **Tests.** `TestACoarseIntervalDoesNotChooseAnOversampling`.
