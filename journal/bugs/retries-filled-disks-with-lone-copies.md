# Retries of a batch filled the last disks with lone copies

Found by a model tester that had written none of the code. Release 73ec1df has it too.

**How it showed.** Two nodes had room, and one restarted. In 8 s an ingest of 16 MiB left 296 MiB on the other, and was refused as "disks are full".
So was its resume, and every other ingest. With one roomy node it took no fault at all.

**Cause.** A write that got only one copy returned its error and left that copy. Each retry has a new name, and unlisted files are collected only once
their owner is not live, which an open ingest is. Jobs, loads and pages use the same write. A batch of several pieces also left those that had succeeded.

**Fix.** The write that fails removes the copies that it made itself (`Store.Withdraw`), and a batch that fails removes its other pieces. Their names
have been given to nobody, so no commit, page or note can list them. One piece's failure no longer cancels the rest, which could not have said what they had made.

**What stays until the owner ends.** Copies of a write that was cancelled, or whose reply was lost, or whose node can't be called within 10 s. Notes and the
other small files that may use a full disk's reserve. The files of a batch whose note or commit has failed, since a commit's reply may have been lost.
Lone copies that an earlier release left go when their ingest is closed or dropped.

**Not built.** Writing no first copy when no second site can be chosen. A node that is down is still chosen as a last resort, so it would not have covered the restart.

**Cost.** None for a write that succeeds. One that fails makes a call for each copy, and a batch that fails waits for all its pieces.
There is a new call between nodes, which an older node refuses: it keeps the copy, as before.

**Tests.** `TestAWriteThatFailsLeavesNoCopyButThoseItKept` and `TestRetriesOfARefusedBatchTakeNoRoom`. In the tester's case the ingest now waits out the restart,
and the node holds 20 MiB.

**What it missed.** Another tester closed an ingest whose holes did not fit. The zeros that had been written stayed, and filled every disk. A close that fails now withdraws the holes that it has just written,
but not those of an earlier try, which a commit has named. See `TestARefusedCloseLeavesNoneOfItsZeros`.

**What that missed.** A third tester showed that a close kept its zeros if it was interrupted, or refused at its manifest. So did a batch that was cancelled, or whose commit was refused or lost to a duplicate.
A batch or a close now lists what it writes, in place of the close's own rule. If it has sent no transaction, it withdraws those files at once. Otherwise its node, at the next tick at which the catalog answers,
rewrites the holding so that no late transaction can succeed, and withdraws the files that the ingest does not list. That makes the batches in flight commit once more. A write that is cancelled withdraws its copies too.
Only notes, a lost fold's pages, and the copies of a node that crashed or was out of reach still wait for the writer's end. See `TestACloseThatIsRefusedAtItsManifestLeavesNoneOfItsZeros` and the tests after it.

**What it missed.** A withdrawn batch left its note, so after a restore with loss `catalog found` said that the ingest lacked its rows. A model tester showed that. The note is now withdrawn too.
That was not enough: a note whose write was broken off still left a copy, so that write now outlasts its request. Passing over notes whose rows have no file would have hidden real losses.
The test is `TestAWithdrawnBatchLeavesNoNoteForLostAndFoundToCount`.
