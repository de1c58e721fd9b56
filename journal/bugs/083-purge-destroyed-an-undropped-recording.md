# Emptying the trash in SQL destroyed a recording that was undropped before the COMMIT

- **Found by.** A model tester that had written none of the code.
- **How it showed.** `BEGIN; DROP SIGNAL (SELECT name, version FROM trash) PURGE`, an undrop by the owner, and `COMMIT`.
- **Cause.** SQL's drops carried no revision, so the guard that HTTP had never applied.
- **Fix.** One guard, `Record.UnchangedSince`, for SQL, HTTP, purges, labels, undrops and copies. A move saves in the record when it last
  changed otherwise, so a rebalance fails no drop, and clients need not try again with a newer revision, which had defeated the guard. A
  query of `trash` that gives a name alone is refused if that name is also in use.
- **Cost.** A COMMIT can fail with 55000. A record that has been moved has one more field.
- **Test.** `TestSQL/drops_what_it_saw`, and `TestALateRequestTakesNothingThatHasChanged` in `internal/storage/store`.
- **What else was tried.** Reading the record as it was at the caller's revision would need no field, but that revision lasts only minutes,
  and a transaction may last longer.
