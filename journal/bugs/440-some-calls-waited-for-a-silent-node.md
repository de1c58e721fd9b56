# Some calls waited seconds for a silent node

- **Found by.** A model tester who wrote none of the code. The promise is about half a second.

| What waited | Cause | Fix |
|---|---|---|
| The start of an ingest, and batches with gaps | A note's two sites were drawn, and then taken for a placement by hand. | They are loose, and late nodes are not drawn. |
| Scans of a sealed recording with no spare | A task with one holder had nowhere else to go until its call failed. | Every task's call ends when its node is found silent, and that node's tasks are dealt again. |
| Reads of such a recording | Going round a silent holder was charged to the allowance that protects slow disks. | It is free. |
| Batches that are placed by hand | Their copies wait 3 s whatever the node does. | **Open.** |

- **Why the last is open.** Giving up the chosen segment after a fifth of a second would scatter a placement whenever a machine hiccups. That needs a move back to the chosen segment first, which was not built.
- **Tests.** `TestTheStartOfAnIngestGoesRoundASilentNode`, `TestAScanGoesRoundATasksOnlyHolderIfThatIsSilent` and `TestAReadGoesRoundASilentHolderThoughItsAllowanceIsSpent`. `TestABatchThatIsPlacedByHandGoesRoundASilentNode` is expected to fail.
