# An open append held up a drain without end

- **Found by.** A model tester who wrote none of the code (bug 186).
- **How it showed.** `cluster remove` waited for ever, and did not name the append.
- **Cause.** An open append could not be rebased, so it kept the stripes that were too wide.
- **Fix.** Its holding is given another parent, with new pages and a new note in the same transaction, while its writer goes on. Rows whose version has been purged are sealed into a holding of their own, which is read back before the commit since it has no spare.
- **Cost.** A batch that meets the switch is tried again.
- **Tried or left.** An open append is rebased only when its stripes must go. After an ordinary move it still follows when it closes.
- **Test.** `TestAnOpenAppendHoldsUpNoDrain`, `TestAnAppendThatBeginsDuringADrainHoldsItUpNoMore`, `TestScenarios/seal-narrow-open`.
