# A restore with loss waited for a node that had been removed

- **Found by.** A model tester, in the change that had restores [wait for every node](restore-passed-over-silent-nodes.md).
- **How it showed.** On separate machines, a node was removed after the backup. `restore --accept-loss --cluster D` waited for it for ever, though `D` knew.
- **Cause.** It took addresses and generations from `D`, but not the removal of a node that its own settings listed. The roster that it guesses from those settings lists such a node too.
- **Fix.** The order carries the removals in `D`, and does not wait for those nodes. It still calls them, and uses the log of one that answers.
  An earlier restore may have put such a node back in use without `D` hearing of it. So `cluster remove` notes the time, and the removal counts only if it is later than any restore that the backup or a roster shows.
  One with no date, from an earlier release or another copy of `D`, counts only if they show none.
- **Not chosen.** Treating the node as `--without` does. That would ignore its log even if it answered, and withdraw the certificate of a node that may be back in use.
- **Limit.** `D` is believed if every trace of the earlier restore is lost too, or if its clock dated the removal after that restore. The node's log is then used only if it is up in time.
  A removal that the node's own settings have, or of a node that they lack, is believed without a date, as before.
- **Tests.** `TestARestoreDoesNotWaitForANodeThatWasRemovedSinceTheBackup`, `TestARestoreWaitsForARemovedNodeOnlyIfAnEarlierOneMayHavePutItBack`.
