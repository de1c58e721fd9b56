# Whoever was given a copy from the trash controlled the original

- **Found by.** A model tester that had written none of the code.
- **How it showed.** After `set copy --owner bob`, bob read and published the original, and its owner was denied `set`.
- **Cause.** A copy shares its original's lineage, and the gift handed over that lineage's embargo.
- **Fix.** A copy parts into a lineage of its own when it is given to another owner, or when `set` finds that it has one. Its earlier
  results carry both lineages. A recording is read by its own owner, whoever the embargo names, and its owner may always set it. That also
  mends copies that were given before.
- **Cost.** A field in a copy's record, and in a job's handle of it. Results of an original whose copy an earlier release gave away name the
  wrong owner until its owner runs `set`.
- **Test.** `TestACopyThatIsGivenAwayPartsFromItsOriginal` and the test after it in `internal/storage/store`.
  `TestEmbargoesOutliveNamesAndVersions` expected the original's owner to be denied; it now shows the denial from the copy's side, which
  has passed [an independent check](../changed-tests.md).
- **What else was tried.** Giving every copy its own lineage at birth is simpler, but `set` on a copy would then no longer reach the
  original's results, as the manual says it does. That was a wrong guess: [such a lineage](copies-shared-a-lineage.md) has replaced this fix.
