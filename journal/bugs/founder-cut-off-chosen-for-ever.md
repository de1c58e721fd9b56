# A founder that nobody could reach was chosen for ever

Found by a model tester that had written none of the code.

**How it showed.** After a restart, one node of five could not use its catalog port. It founded eighteen incarnations in a row, and the other four served nothing.

**Cause.** Each incarnation that it founded made its log the latest, and nothing remembered that none had run.

**Fix.** A founder whose incarnation never ran is unfit for a minute, and is [passed over](037-hung-founder.md). Its files count only once it has its port. One that can be called but can't call out
is elected and commits nothing, so a leader is believed only once its incarnation has a commit. Until then a recovery is held off by members that are receiving their copies, however long that takes.

**Cost.** A sound founder whose incarnation failed for another reason is passed over for that minute too. A copy that has stalled holds off a recovery until it counts as hung.
One field in a member's report to its own node. No stored format changes.

**Limit.** Three nodes need all three to recover, so a firewall round one member still stops them.

**Test.** `TestAFounderThatNobodyCanReachIsPassedOver`. No project test cuts one direction; the tester's script, changed to do so, passes.
