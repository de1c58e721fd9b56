# A second pulsar that was given by another name could not be verified

- **Found by.** A model tester who wrote none of the code. The fix of bug 236 caused it.
- **How it showed.** After `--pulsar B0021-72C`, `verify` and `remake` said that the input had another description. And with `SOURCE J0024-7204`, a cluster's name with no letter, bug 276 still showed.
- **Cause.** The profile's `SOURCE` is the name as typed, and the check worked it out again from the predictor's. An archive took any name with a position for a pulsar's.
- **Fix.** The check keeps the name as typed. An archive takes the ephemeris's name if that adds a letter.
- **Cost.** None.
- **Tests.** `TestASecondPulsarIsVerifiedUnderTheNameThatItWasGiven`, `TestAPulsarsNameNarrowsOnlyAClusters`.
