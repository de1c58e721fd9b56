# A rerun and the next scan waited for each other

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** Both waited for ever, with the cluster healthy.
- **Cause.** The rerun held its old spool, and waited for one that came after that.
- **Fix.** A replay has its original's place, and a command waits only for earlier places.
- **Tests.** `TestPipedScansKeepTheirOrder/when_one_is_played_again_before_the_next`, `TestASpoolOfSeveralBatches/is_replayed_after_it_went_on_as_a_new_version`, `TestNoTwoSpoolsWaitForEachOther`.
