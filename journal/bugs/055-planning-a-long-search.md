# Planning a long search took memory as its length times its DMs squared

Found by a model tester that had written none of the code.

**How it showed.** `--explain` of 1,024 DMs on 2^28 samples of one channel killed two nodes.

**Cause.** Each task had a box for every DM, though most make one DM, and the detector kept a region for each. Every task also kept a tile for every task of the last stage.

**Fix.** A task's part lists only its own results. The table of regions is gone, and a task keeps tiles only for the reducers that it touches. Samples times DMs is limited to 2^43, and a search to 2^20 tasks and 2^22 tasks times their DMs. Sub-bands make tasks longer to keep within those.

**Cost.** Tiles are numbered differently, so a filterbank or profile job that has a checkpoint from the release before may start afresh, once. A refusal for too many tasks comes from the planner, and can take several seconds on thousands of channels. The other limits are immediate.

**Test.** `TestPlanningASearchTakesLittleMemory` (6,676 MiB allocated before, under 32 after) and `TestASearchOfTooManyTasksIsRefused`, in `dsp/method`.
