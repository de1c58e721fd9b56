# Copies that were leaving a disk went to lost+found

**Seen.** `TestStoredClustersKeepTheirMess/0.4.0.tar.zst/restored` failed once in CI: `catalog found` listed two versions that were whole in the trash. Nothing was lost.

**Wrong guesses.** That the stored trash had expired: it had a week left. That renewing the trash made the sorter take its holdings for open ones: a renewal changes only the record.

**Cause.** The cluster was stored with a disk half drained, which still had both versions' top pages. After the restore, that disk's hand-over raced with its sorter.
A file that is discarded before it is sorted is set aside, so lost+found adopted the surplus copies. They took room until a purge, and were listed unless their version was live.

**Fix.** A share's deletion waits until its files are sorted. Setting them aside had freed no room either.
Hiding the versions that the trash has was rejected. It leaves the room taken, and would hide one that was brought back and sealed in the lost history.

**Evidence.** With the sorter delayed by 4 s, the stored cluster gave CI's four lines, and with the fix it passed, in one run each.
`TestCopiesThatWereLeavingAtARestoreStayOutOfLostAndFound` failed 10 runs of 10 without the fix, and none of 20 with it.
