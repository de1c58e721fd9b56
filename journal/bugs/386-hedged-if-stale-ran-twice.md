# A hedged submission with --if-stale ran twice

- **Found by.** A model tester who wrote none of the code.
- **How it showed.** The try that a cut had held up ran its job again, after the user had cancelled the other try's or dropped its result.
- **Cause.** `--if-stale` ignores the key, which is what made a hedged submission safe.
- **Fix.** The clients give such a submission a `request`, and its reply is committed with the job. An answer of "current" is kept too.
- **The same mistake elsewhere.** A try looked for a kept reply only as it began, so one that was held up after that could still commit. A commit with a reply now fails if another try has committed one, for every call.
- **Cost.** One read for each such submission, and one commit for one that makes no job. Each reply stays in the catalog for an hour.
- **Test.** `TestNoLateOrRepeatedRequestUndoesLaterWork`, `TestOnlyOneTryOfARequestCommitsItsOutcome`.
