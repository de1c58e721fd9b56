# A join lent one member's keys to the others

- **Found by.** A model tester who wrote none of the code (bug 258).
- **How it showed.** `FD_HAND -1`, `FD_POLN` or `RM_REMOVED` of one band was applied to a band that had no such key.
- **Cause.** A member could lack any key, as an append may.
- **Fix.** For keys that change results, absence has its default's meaning, and a difference is refused. Feeds that only some members call linear are left unstated.
- **Cost.** Such members must be amended before they join.
- **Test.** `TestAJoinGoesByWhatKeysMeanAndLendsNone`.
