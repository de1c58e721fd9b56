# A job was refused though the spare had its rows

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** With three homes of a stripe down, an appended or redistributed recording could be read from its spare, but a job on it was refused.
- **Cause.** A read searches for a spare as its last resort. The planner knew only of the version's own spare, and only until a move.
- **Fix.** A listing of pieces makes that search for each one that can be neither read nor decoded, until a search finds nothing.
- **Cost.** None while the rows are within reach.
- **Test.** `TestAJobIsSentToTheSpareOfRowsThatCannotBeDecoded`.
