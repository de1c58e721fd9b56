# A large drop holds up everyone's listings (open)

- **Found by.** A model tester that had written none of the code.
- **How it showed.** Another user's `SELECT` of one name waited 8 to 17 s for a drop of 2,000 results. The wait fails after a minute.
- **Cause.** Since the fix of [110](110-large-drop-was-partial.md), listings wait until a large drop's last part is made, and each part read the catalog two or three times for each name.
  If the drop's request is broken off, they also wait for the janitor's next round.
- **What was done.** A drop reads 64 names in one call. On a busy machine, one run each, `drop --label` of 10,000 results took 7 s against 98 s, and the
  wait after a cancelled `COMMIT` was 6.7 s against 8.5 s. A name that has had several versions, and loses all, is still read by itself.
- **What was not.** Listings still wait. Reading from before the drop would hide later writes, and hiding the doomed versions would
  touch every read of a statement, which there was no time to do safely.
- **Test.** `TestALargeDropHoldsUpNoListingOfOtherSignals` in `internal/storage/store` is expected to fail. `TestManyNamesAreDroppedTogether` checks the reading.
