# A job that spanned the upgrade swapped its pulsars

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** One pulsar's profile was stored under another's name. No release had this bug.
- **Cause.** The fix that lists results in the order given read an older job's list in that order too.
- **Fix.** A job's record says which order it has.
- **Cost.** None.
- **Test.** `TestSeveralPulsarsResultsAreInTheOrderGiven`.
