# Several series were exported with no note

- **Found** by a model tester who wrote none of the code.
- **How it showed.** One `.dat` came with the note that PRESTO lacks the telescope, and several did not.
- **Cause.** The loop discarded the notes.
- **Fix.** Those of the first file that has any are given.
- **Cost.** None.
- **Tests.** `test_singlepulse_points_into_the_dat_of_its_dm`.
