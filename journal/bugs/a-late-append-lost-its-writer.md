# A late append lost its writer, and four tests that failed now and then

**The append.** [An earlier entry](a-batch-written-twice-failed-a-test.md) left open why an append's writer was released in mid-batch. A mover fills the gap before a late append, and its commit gives its key to the ingest.
But every mover had its key deleted at the next tick. Nothing was lost, since batches are fenced by that key, but any that were under way were written twice.
A mover now leaves a key that its commit has dealt with (`TestALateAppendKeepsTheWriterThatFilledItsGap`).

**`TestTheOriginalRestoresEveryKindOfScan`** was refused as "exists" again in 1 of about 230 traced runs. The guess had been a repeated request. Instead the gap had a sound copy, and a node had reported the file missing a second earlier.
So a repair must have come between the test's two deletions, and nothing was lost for the original to restore. The test now pauses the nodes while it deletes.

**`TestAPauseOfTheLeader…`** made each claim once. Starved on purpose, it failed there with members that had no leader or gave no answer, and not only with ones that could not be dialled. A claim may then be unavailable, so its set-up now repeats it.

**The guard `adopted-twice`** outlived its removal when a repair restored the lost files from their unclaimed links before the second adoption looked: the survivors had the first holding's names.
The test's disks now refuse those names. It passed without the guard in 1 of 12 runs before, and in 3 of 360 after. In the two of those that were traced the files had been adopted again, for no known cause.

**`TestAJobThatItsOwnLostRowsCrowdOut…/whole`** restarted a worker at the first order that came after some rows were stored, and every order can come before any are. It now does so at the first answer.
That was found by reading: eight stressed runs did not fail.
