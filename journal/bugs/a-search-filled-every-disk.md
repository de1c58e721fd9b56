# A search that could not fit was taken, and filled every disk

- **Found by.** A model tester who wrote none of the code (bug 309).
- **How it showed.** A search at ten coherent DMs filled three disks to 98%, and was still running after 110 s. Another user's ingest and tiny job were refused.
- **Cause.** The planner priced the tiles that are held at once by each stage's declared reach. Where the input has channels, one task has a few channels for a long time, and the next stage needs all channels, but declares no reach. It priced 206 MiB of that stage's tiles, and the scheduler held 6,874. Spill was checked against no size, and shrank the capacity of which ingest's room is a share. Any finished task restarted the job's patience.
- **Fix.** `flow.MeasuredStages` finds each stage's window from what sixteen of its tasks need, and adds up the waits along a chain of stages. A plan's spill must fit its own nodes, and `--explain` shows a dash for one that can't, where it had a price of 309 digits. Each write of a spill is checked by its size. Others' jobs queue for the room of a spill, and are not refused. A job whose own spill has taken most of the room fails after 15 s, in which a finished task earns back only the time that its try ran. With a build that priced an eighth of the spill, the search failed so, with the disks 82% full, and the other user's ingest and job succeeded.
- **Wrong guesses, and paths not taken.** The first suspects were the search's own stages, but most of the excess was the filterbank's. The greatest need of any sampled task would price a whole stage for the few tasks that wrap round, so the upper quartile is used. Holding back producers would not help, since the scheduler already prefers tasks that free tiles. Failing a job as soon as it passes its grant would fail sound jobs on empty disks. Times are still priced by the declared reach, so plans are chosen as before.
- **Cost.** In nine kinds of job the disk that is asked for, with the memory, is 0.9 to 1.7 times what the scheduler holds. So a search that would just have fitted may be refused, or get fewer nodes. One that was priced at 418 MiB of disk, and peaked at 360, was refused with 400 free. That is left so: the peak depends on the order of the tasks, and the price has also been under it. One more `statfs` for each write of a spill.
- **Test.** `TestAPlanAsksForTheDiskThatItsTilesTake`, `TestASpillMustFitTheNodesOfItsPlan`, `TestAJobWaitsForTheRoomOfAnothersSpill`, `TestSpillLeavesTheRoomOfIngest`, `TestAJobThatItsOwnSpillBlocksFailsAndSaysSo`.
