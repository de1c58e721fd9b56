# A lost+found with no room refused the maintenance that adding disks needs

**Found by** a model tester that had written none of the code. [The same fix for listed rows](stuck-drain-refused-maintenance.md) had missed it.

**How it showed.** A drain was stuck on full disks. After one node had restarted with another disk, `cluster maintain` refused the next for ever.

**Cause.** An audit waited for a pass over `lost+found`, and a pass that finds no room never ends.

**Fix.** A node whose pass fails holds up no audit. Status says that `lost+found` may lack copies until one succeeds, and removals still wait.

**What failed.** At first a cancelled drain left the warning in status, since no pass was then due. Another model tester found that.

**Cost.** A node may then be stopped for maintenance while it has the only copy of such a file, which is out of reach until it returns.

**Test.** `TestLostAndFoundThatHasNoRoomHoldsUpNoMaintenance` and `TestACancelledDrainLeavesNoDoubtOfLostAndFound`.
