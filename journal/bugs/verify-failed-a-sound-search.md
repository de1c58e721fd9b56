# `verify` failed a sound search

- **Found** by a model tester who wrote none of the code (bug 240).
- **How it showed.** With one float of 3e7 times the noise, it denied a true burst 5 s later.
- **Cause.** The reference took any cell under 1e-9 of the loudest for zeros.
- **Fix.** Zeros now have no weight, so that rule is gone.
- **Cost.** None.
- **Tests.** `TestWildSamplesHideNoBurst`.
