# Checkpoints exceed their bound

- **Found** by a model tester who wrote none of the code (bug 441). It is still open.
- **How it showed.** A fold of 16 MiB at 1,000 DMs saved 559 MiB, where the manual allowed 35.
- **Cause.** A job that no cut keeps within the bound may save 16 MiB for each second of its arithmetic, in up to an eighth of the free disk. The fold spends that on an edge series for each DM. The job's grant does not count it, since sections are cut after the plan is admitted.
- **What was weighed.** Searches, for which the allowance was made, now [have lanes](439-long-search-had-no-checkpoints.md). Without it the fold would keep the bound, but have no checkpoints, which is worse. By the program's own estimates, to make the edge series again in each section would still save 23 MiB of sums, which is 46 with two copies. Neither was built.
- **The cure to try.** Give the sub-bands lanes too, with tasks that each join a group of DMs.
- **For now** the manual states the allowance. `TestAFoldAtManyDMsSavesNoMoreThanItsInputAndResultAllow` is expected to fail.
