# A lone job's key was taken for a set's

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** `dedisperse obs --key fold/obs` made a second job once `obs` had been appended to.
- **Cause.** A set was known only by its keys' ending.
- **Fix.** It must have a label too, as every set's job does. A lone job with both a label and such a key still counts as a set's, and the manual says so.
- **Test.** `TestAKeyOfASetStandsForItsInputAsItIsNow`.
