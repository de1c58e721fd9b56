# A join took linear feeds beside circular ones

- **Found by.** A model tester who wrote none of the code (bug 249).
- **How it showed.** One band had `FD_POLN LIN` and the other `BASIS Circular`. After `--rm` the second was 35% linear.
- **Cause.** Each key's text was compared alone, after the headers had been merged.
- **Fix.** Appends and joins compare what a key means, by the functions that jobs use. So `+1` and `1`, or `LIN` and `Linear`, now agree too.
- **Cost.** None. Joins already made keep their headers: the changelog says to make them again.
- **Test.** `TestAJoinGoesByWhatKeysMeanAndLendsNone`.
